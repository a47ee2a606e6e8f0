# A power loss could make the model history rebuild a wrong version

**Found** by reading the history. It was not seen in a run.

**Symptom.** A trainer could report the AUPRC of other parameters as that of the best version. A rollback was not affected, since it compares a hash.

**Cause.** The history's files are not fsynced, so a power loss can leave a delta's file empty. An empty delta is valid, and means no change.

**Fix.** An empty delta is saved with a header, and an empty file counts as damage. The version is then downloaded if the store asks for it.

**Test.** `test_empty_delta_file_is_not_an_empty_delta` in `tests/evaluation/test_disk_writes.py`.

**A regression of this fix,** found by an independent tester of the upgrade (a model): release 0.8.0 had saved each empty delta as an empty file, so an upgraded trainer downloaded the model for a rollback to any later version of that segment.
A rollback now accepts such a file, since it compares the hash. An evaluation still cannot rebuild those versions. `test_rollback_accepts_an_empty_delta_file_only_with_the_right_hash` shows it.
