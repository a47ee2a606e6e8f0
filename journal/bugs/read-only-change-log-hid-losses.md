# `store recover` stopped at the first lost pin if `admin.changes/` was read-only

**Found by** an independent tester of the operator's tools (a model). It ran the case once.

**Symptom.** The store resumed, but the command ended with EROFS each time, and never reported a lost rollback. `unpin` failed after it had unpinned.

**Cause.** A failure to save an entry was a warning, but a failure to delete one was an error.

**Fix.** Both are warnings. A repeated `store recover` then reports the same losses again.

**Test.** `test_read_only_change_log_hides_no_loss` in `tests/operations/test_recovery.py`.
