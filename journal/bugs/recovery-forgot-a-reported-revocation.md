# A recovery forgot a revocation that it had reported

**Found by** an independent tester of the fixes (a model), on real processes. Release 0.6.0 saves no changes.

**Symptom.** `store recover` could not restore a revocation into an old backup, and listed it. The operator restored a newer backup instead, which lacked it too. The second recovery did not mention it.

**Cause.** A roster that cannot be restored is deleted from `admin.changes/`, since it would block every roster command.

**Fix.** Its changes are saved as text, and every later recovery lists them. They must still be repeated by hand.

**Test.** `test_reported_revocation_is_listed_again_after_another_restore` in `tests/operations/test_recovery.py`.
