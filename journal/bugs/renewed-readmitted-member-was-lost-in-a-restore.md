# A restore revoked a member that was renewed, revoked and added again

**Found by** an independent tester (a model), on real processes. 0.8.0 has the fault too.

**Symptom.** After `renew`, `revoke` and `add` with one key, `sign` printed "Roster revoked" for the trainer, although no roster was lost.

**Cause.** `add` reuses the renewed certificate, and only the original one undid the revocation of the member.

**Fix.** A renewed certificate undoes it too if the roster's own branch had revoked that certificate, so its signer knew of the revocation.

**Test.** `test_renewed_member_that_was_added_again_is_restored` in `tests/operations/test_restore_readmission.py`.
