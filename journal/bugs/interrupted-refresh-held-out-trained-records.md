# An interrupted refresh held out trained records

**Found by** an independent tester of the fixes to the split and the scorer (a model), before their release.

**Symptom.** A trainer was killed while it encoded the correction of a file with too early dates. About 50,000 trained records entered the holdout.

**Cause.** The old file's keys existed only in memory between the deletion of its encoded copy and the saving of the split.

**Fix.** They are written to `removed_keys` in the state directory before that deletion, and deleted once the split is saved.

**Cost.** During a refresh, up to 7 bytes of disk per removed record, and one synchronous write per removed file or 32 MiB of it.

**Test.** `test_failed_load_does_not_forget_the_records_that_trained_under_an_early_date`.
