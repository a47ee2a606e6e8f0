# An unreadable change log looked empty

**Found by** the lead developer (a model), who read every remaining call of `Path.glob` after [the same fault in the store](failed-listing-looked-like-a-deleted-wal.md).
It was shown in a test with an injected EACCES, not on separate processes. Release 0.6.0 has no change log.

**Symptom.** If the admin could not list its chain's directory in `admin.changes/`, as after a first command under `sudo`, `store recover` succeeded
without restoring a lost revocation. Roster commands then gave the lost roster's number to another roster. Both only warned of a failed write.

**Cause.** `Path.glob` ignores EACCES, and from Python 3.12 on every `OSError`.

**Fix.** The command fails, and names the directory and the cause. A missing or read-only directory works as before. The trainer's references of the
trigger probe are listed in the same way, since an empty list made it replace them.

**Cost.** An admin must repair the directory's permissions before it can revoke a member.

**Tests.** `test_unreadable_change_log_hides_no_lost_revocation` in `tests/operations/test_recovery.py`, and
`test_failed_directory_listing_does_not_drop_the_references` in `tests/evaluation/test_sdk_evaluation.py`.
