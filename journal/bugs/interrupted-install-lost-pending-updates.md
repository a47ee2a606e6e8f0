# Starting again after an interrupted `install` lost pending updates

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** `install` was killed while it copied blobs, and the operator started from `prepare` again. An acknowledged update then had the outcome `unknown`. A kill at 7 of the 30 renames left no version that could be rebuilt.

**Cause.** Pending updates came from the newest ledger only. That was the unfinished epoch's, whose inbox is consumed by a first version that was not copied yet. The renames could separate snapshots from their chunks.

**Fix.** Pending updates come from every ledger, less those with an outcome in the selected chain. A version holds one update per trainer, so a second one is printed as lost. The unfinished epoch is
[ignored](unstarted-epoch-won-the-restore.md). `prepare` first completes an interrupted move, which could also separate SQLite's database from its log.

**Cost.** `sign` decodes the records since the oldest pending update of any source.

**Tests.** `test_restore_can_start_again_after_an_interruption_of_each_write_and_rename` and `test_pending_update_and_pin_of_a_backup_outlive_a_revert_to_before_them` in `tests/operations/test_restore_selection.py`.
