# An admin's revocation of itself was applied, but failed and was not saved

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The command exited with `not_a_member`, although the store had applied it. No change log had that roster, so a restore made the admin a member again.

**Cause.** The new roster closes the caller's connection before the answer. A revoked admin cannot ask whether its own roster or another one removed it.

**Fix.** The command refuses before it changes anything, as it already did for the admin's own certificate.

**Cost.** Another admin must revoke one that leaves. Every roster has one.

**Test.** `test_admin_cannot_revoke_itself` in `tests/operations/test_recovery.py`.
