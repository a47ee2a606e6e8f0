# A renewal in a restored store keeps a revoked key

Closed by the [restore](../restore.md), which replaced the commands below.

**Found by** an independent tester of the operator's tools (a model), on real processes. Release 0.6.0 loses every revocation in a restore.

**Symptom.** A restore lost admin A's change of a member, and admin B renewed that member's old key before `store recover`.

- A had replaced the key. The recovery reported that it had repeated the revocation, but the store accepted the old key and refused the new one.
- A had revoked the member, and B also ran `revoke --old-certificates`. The recovery listed A's revocation, but did not repeat it.

**Cause.** A roster has the fingerprints of certificates, so it does not show whether a renewal changed the key.

**Attempts.** Each fixed its case on real processes, and locked out a valid member in another.

| Attempt | Regression |
|---|---|
| Prefer the lost roster's certificates to those that the store has gained | If B has renewed the member's new key instead, the recovery revokes that certificate |
| Count a member's revocation as repeated only once a roster removes the member | If B had added the member again with a new key and recovers first, A's recovery removes it |

**Tests.** The two that are marked `RENEWED_BEFORE_RECOVERY` in `tests/operations/test_lost_revocations.py` are expected to fail.
