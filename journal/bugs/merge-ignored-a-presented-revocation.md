# `merge` ignored a revocation that the store enforced

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** An admin that the backup lacked had revoked a trainer. Trainers presented that roster, and `status` asked for `merge`, which found nothing.

**Cause.** The store accepts a lost roster from any current admin. The commands required an admin of the last known roster before it.

**Fix.** `merge` and `sign` accept the current admins too.

**Test.** `test_presented_revocation_of_an_admin_that_the_backup_lacks_is_merged` in `tests/operations/test_restore_rosters.py`.
