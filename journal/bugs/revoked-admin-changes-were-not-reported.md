# No recovery reported the lost pins and rollbacks of a revoked admin

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a backup, an admin pinned a version, rolled back and was revoked. After the restore, its `store recover` failed with `not_a_member` and listed nothing.
Retention then deleted the version.

**Cause.** Only the acting admin saves a pin or a rollback, and comparing them with the store needs membership.

**Fix.** On `not_a_member`, the command lists the saved pins and rollbacks. Every recovery says to run it as revoked admins too.

**What remains.** Another admin must repeat them, and needs the revoked admin's change log for that. A revoked key must neither read nor pin.

**Test.** `test_revoked_admin_lists_its_pins_and_rollbacks` in `tests/operations/test_recovery.py`.
