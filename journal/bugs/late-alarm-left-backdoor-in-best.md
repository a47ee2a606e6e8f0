# A late backdoor alarm left part of the backdoor in the best version

**Found by** the project's [benchmark of the evaluation](../federated-evaluation.md#results).

**Symptom.** With ten liars, the `backdoor` alarm started, but the best version had lost up to 23 points of recall on triggered fraud.

**Cause.** The alarm withdraws the best versions of the last eight evaluations. Liars who deny the trigger delay it beyond that, because half of
the searching trainers must agree.

**Fix.** An evaluation in which more than f trainers find a trigger, but too few for the alarm, does not count among the eight. In all, at most
16 are withdrawn. Nothing changes unless the alarm starts, so liars cannot freeze the best version this way.

Recall of the best version with ten liars, in the seven replays of seeds 2441 and 2442 that raised the alarm. They were used to choose the method.

| Before the attack | 48 | 61 | 52 | 73 | 38 | 60 | 72 |
|---|---|---|---|---|---|---|---|
| Before the fix | 49 | 48 | 29 | 66 | 20 | 62 | 73 |
| After | 48 | 61 | 46 | 73 | 38 | 62 | 73 |

The best version's AUPRC fell by at most 0.1 points. [The manual](../../docs/evaluation.md#measured-accuracy) has figures for other seeds.

**Cost.** Retention keeps up to 17 best versions instead of 9. One optional field of the state, which release 0.6.0 ignores.

**Test.** `test_late_backdoor_alarm_also_withdraws_versions_that_more_than_f_trainers_suspected` in `tests/evaluation/test_tracking.py`.
