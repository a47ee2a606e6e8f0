# Reports of a waiting enrolment chose the best version

**Found by** an independent tester of the evaluation (a model).

**Symptom.** Four founders ran with f = 1, and 40 trainers were added. Four dishonest ones started first. Their updates were rejected, but their reports counted, and made a worse version the best.

**Cause.** The evaluation took f from the trainers that take part, and reports from the whole roster.

**Fix.** For the evaluation, a report starts a trainer as an update does. Its enrolment then either raises f or waits, and reports of a waiting one are left out. Checking only the
ledger's waiting list would miss trainers that report and never submit.

**Cost.** None.

**Test.** `test_reports_of_a_waiting_enrolment_do_not_count` in `tests/evaluation/test_counted_reports.py`.

The tester's script waited until the liars' reports counted. A copy that waits until they have reported, with the same verdict, passes.
