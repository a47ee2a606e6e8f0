# No recovery reported the lost pins and rollbacks of a revoked admin

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a backup, an admin pinned a version, rolled back and was revoked. After the restore, its `store recover` failed with `not_a_member` and listed nothing.
Retention then deleted the version.

**Cause.** Only the acting admin saves a pin or a rollback, and comparing them with the store needs membership.

**Fix.** On `not_a_member`, the command lists the saved pins and rollbacks. Every recovery says to run it as revoked admins too.

Later testers (models) noted that this only reports the pin, and that it omitted a lost revocation by that admin. Now the revoking admin saves all current
pins with the head, so its own recovery restores them. The list also has every roster change that the revoked admin signed.

**What remains.** Another admin must repeat a rollback, and a change that was lost before the revocation, and needs the revoked admin's change log for that. A revoked key must neither read nor pin.

**Tests.** `test_revoked_admin_lists_its_pins_and_rollbacks`, `test_revoked_admin_lists_its_roster_changes` and
`test_pin_of_a_revoked_admin_is_restored_by_the_admin_that_revoked_it` in `tests/operations/test_recovery.py`.
