# A restore admitted a waiting enrolment, and stopped the commits

**Found by** an independent tester of the restore (a model), on real processes.

**Symptom.** Six of 24 jointly enrolled trainers had started, and waited. After a restore K was 12 instead of 4, and the 11 running trainers committed nothing.

**Cause.** The epoch's first seal had the roster's f. The store keeps the f of its newest seal, and waives an enrolment's margin for that.

**Fix.** That seal has the K, f and waiting enrolments that were in force in the restored ledger.

**Test.** `test_waiting_enrolment_still_waits_after_a_restore` in `tests/operations/test_restore_selection.py`.
