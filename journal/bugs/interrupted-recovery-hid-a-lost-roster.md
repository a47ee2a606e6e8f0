# An interrupted recovery hid a lost roster

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** A restore lost a revocation by 0.6.0, and `store recover` got SIGINT while it restored pins. The repeated command exited with 0, and nothing mentioned the roster.

**Cause.** Only the request that ends the halt gets the `Loss`. A later one is refused with the lost versions but not the lost roster, and the command dropped that refusal if it had restored anything.

**Fix.** The refusal names the lost roster for as long as the store's has a lower number, and the command always prints it.

**Test.** `test_repeated_recovery_reports_the_losses_of_an_interrupted_one` in `tests/operations/test_recovery.py`.
