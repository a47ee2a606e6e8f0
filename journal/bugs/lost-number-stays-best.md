# A lost version number stayed the best version

**Found by** an independent tester of the recovery fixes (a model), by reading.

**Symptom.** If a recovery withdrew the number of the best version, `reset-evaluation` failed, since it pins that version.

**Cause.** Only rollbacks removed versions from the evaluation's state.

**Fix.** Each replica's view removes the lost numbers in the same way, so the previous candidate becomes the best.

**Cost.** None.

**Test.** `test_lost_number_is_not_the_best_version` in `tests/operations/test_recovery.py`.
