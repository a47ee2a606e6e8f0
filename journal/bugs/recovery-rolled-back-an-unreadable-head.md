# A recovery rolled back a head that was only unreadable

**Found by** an independent tester of the fixes (a model), on real processes.

**Symptom.** During a transient `EIO` on an embedded store's deltas, `store recover` rolled the model back to version 0.

**Cause.** The replica kept the unreadable files, but answered a download with `not_found`, which the command takes as proof of a loss.

**Fix.** It answers `unavailable`, and the command fails with the read error. The version that it had selected for the rollback stays pinned, and the error names it.

**Failed attempt.** Removing that pin before the failure. An independent tester of the store (a model) let training continue, and the last intact version expired before the repair.
`test_failed_recovery_keeps_the_last_intact_version_pinned` checks the pin.

**Test.** `test_recovery_does_not_roll_back_a_head_whose_delta_is_unreadable` in `tests/store/test_transient_read_errors.py`.
