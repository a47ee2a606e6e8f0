# A recovery forgot a revocation that it had reported

**Found by** an independent tester of the fixes (a model), on real processes. Release 0.6.0 saves no changes.

**Symptom.** `store recover` could not restore a revocation into an old backup, and listed it. The operator restored a newer backup instead, which lacked it too. The second recovery did not mention it.

**Cause.** A roster that cannot be restored is deleted from `admin.changes/`, since it would block every roster command.

**Fix.** Its changes are saved as text, and every later recovery lists them. With only that, the store still accepted the revoked key. So the revoked fingerprints are saved
too, and a later recovery removes them in a new roster. `add` can list a revoked certificate again, so a revocation is repeated only if the store's rosters revoke
that fingerprint less often than the lost ones did. At first a revoked member kept a certificate that another admin had renewed meanwhile, as another independent
tester (a model) found. Such a member is now removed.

**Regressions.** At first a recovery repeated only the revocations of earlier recoveries. An independent tester of the store (a model) found two effects. One admin's new roster
kept another's lost revocations from being restored. And a repeated `--old-certificates` listed a renewed key whose revocation the same recovery had just found lost.
A recovery now also repeats the revocations that it has just listed.

| Rejected | Reason |
|---|---|
| Keep the signed rosters, and restore them later | They fit no store whose rosters have changed since, and would also repeat additions that an admin has undone |
| Repeat a replica's revocation too | Its replacement is not added, so the restored store would lose a replica that it runs on |

**What remains.** A replica's revocation is only listed.

**Cost.** The new roster conflicts with lost rosters that only another admin has saved. That admin's recovery then lists their changes instead of restoring them, and repeats their revocations.

**Tests.** `test_reported_revocation_is_listed_again_after_another_restore` and `test_reported_revocation_is_restored_after_another_restore` in
`tests/operations/test_recovery.py`, and `tests/operations/test_lost_revocations.py`, whose expected failure shows what remains.
