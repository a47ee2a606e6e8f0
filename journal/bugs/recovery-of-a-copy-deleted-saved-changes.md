# The recovery of a copy deleted the saved pins and rollbacks

**Found by** an independent tester of the operator's tools (a model), on real processes. Release 0.6.0 saves none.

**Symptom.** An admin tested an old backup with its own key, and ran `store recover` there. A later restore of a newer backup lost a pin and a rollback, with no report.

**Cause.** The command deleted each entry of `admin.changes/` that it had reported as lost.

**Fix.** It keeps the entry, and marks it as reported. Each later recovery restores the pin if it can, and otherwise lists the entry without counting it as a new loss.

**Not fixed here.** A `pin` at the copy with the production directory saves the copy's head, which then halts production. A test of a backup needs a copy of the admin's directory.

**Test.** `test_recovery_of_an_older_backup_keeps_the_changes_for_that_of_a_newer_one` in `tests/operations/test_recovery.py`.
