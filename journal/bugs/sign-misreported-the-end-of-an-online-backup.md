# `sign` misreported the last versions of an online backup

**Found by** an independent tester of the restore's fixes (a model), on real processes.

**Symptom.** A backup taken under load has manifests beyond its ledger and its deltas. Once those versions were archived, `sign` listed one as a lost second history, and its advice would have given up 2,000 versions.
In another restore it named only the last of three uncertified versions as lost. Each was seen once.

**Cause.** A segment's summary omitted versions without a delta, so the backup's last version seemed to be absent from the chain. The message for uncertified versions assumed that there was one.

**Fix.** A summary includes every committed version that a source holds outside the segments. The message names the whole range.

**Tests.** `test_archived_version_that_a_backup_holds_without_its_delta_is_no_second_history` in `tests/operations/test_archived_backups.py`, and
`test_version_after_the_copy_of_the_ledger_is_reported_and_can_be_named` in `tests/operations/test_restore_selection.py`.
