# Numbers that a recovery by 0.6.0 skipped still export a second model (open)

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** A store was restored and recovered with 0.6.0, and then upgraded. The lost versions 8 to 13 exported, with other parameters than the trainers had read.

**Cause.** Release 0.6.0 records only the first number after its last loss. The store refuses only [recorded ranges](lost-version-numbers-name-second-model.md).

**Rejected without an implementation.** Deriving the range from the empty versions below that number. The first skipped version can hold pending updates, a reused
number looks like any other, and earlier recoveries left no number at all, so second models would remain. A version whose updates were deferred is empty too, so
the upgrade could withdraw a valid version and its pin.

**Test.** `test_number_that_a_recovery_by_release_0_6_0_skipped_names_no_model` in `tests/operations/test_recovery.py` is expected to fail.
