# A withdrawn best version stayed the standard

**Found by** a model, while it tested the withdrawal of best versions. An independent tester of the alarms (a model) showed that the first fix
was incomplete.

**Symptom.** A `backdoor` alarm withdrew a best version that was better than the remaining one. After the advised `rollback --best`, a
`regression` alarm started, although the model equalled the best version. A rollback to an earlier best version could do the same. Without a
rollback, the gain that two of seven banks had from the withdrawn version never counted again, so the best version stayed low.

**Cause.** The trainers' baselines stayed at the withdrawn version.

**Failed attempt.** Moving all baselines by the change of the consortium's figure. That figure is clipped, so it hardly shows a gain at a few
banks. Those banks kept their high baselines, and more than f of them saw a large fall on the best version itself. With seven real SDK trainers,
a plain rollback to an earlier best version raised an alarm that did not end.

**Fix.** Each baseline records its trainer's own gain at each best version that can still be withdrawn. A withdrawal, a rollback and a rewind
after lost blobs subtract these gains. They carry over to a new holdout as an estimate. A rollback to the best version or an earlier one also
drops the baselines of trainers that first reported after that version, since those were never measured.

**Limit.** A gain is not recorded if it precedes a trainer's first report, or concerns a fraud pattern that only a later holdout has.

**Cost.** Up to 55 more bytes of evaluation state per trainer, in optional fields. A replica of release 0.6.0 drops them, and the baselines then
move by the consortium's figure.

**Tests.** `tests/evaluation/test_withdrawn_best.py`, and `test_rollback_to_the_best_raises_no_alarm_after_a_better_version_was_withdrawn` in
`tests/evaluation/test_continuity.py`.
