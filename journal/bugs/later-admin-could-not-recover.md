# An admin that was added after the backup could not run `store recover`

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a backup, a second admin was added and revoked the first. The backup was restored, and the store halted. The second admin got
`not_a_member`, so only the revoked key could resume the store.

**Cause.** The route for lost rosters admitted an unlisted certificate only if the roster listed its member ID as an admin.

**Fix.** It admits every certificate of the authority with the role admin. The body authorizes itself: it must be the child of the store's roster,
signed by an admin of that roster. A revoked admin can reach the route too, but can sign nothing, and every refusal is `not_a_member`.
Requiring a halted store was rejected, since a restore that loses only rosters does not halt.

**Test.** `test_admin_that_was_added_after_the_backup_recovers_the_store` in `tests/operations/test_recovery.py`.
