# `sign --version N` restored the parameters of an older version

**Found by** an independent tester of the restore's fixes (a model), on real processes.

**Symptom.** Retention had deleted the parameters of version 10. `sign --version 10` succeeded with those of version 0, although it printed that.

**Cause.** The named version only ended the chain. The parameters came from the newest complete version up to it.

**Fix.** `sign` fails, and names that complete version.

**Cost.** With `--version`, the outcomes between the complete version and N can no longer be kept. A restore without the option still keeps them.

**Test.** `test_restore_to_an_archived_version_gives_up_the_later_segments` in `tests/operations/test_archived_backups.py`, which had asserted the fallback.
