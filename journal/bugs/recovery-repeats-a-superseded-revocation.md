# A recovery repeats a revocation that another admin's later roster superseded

Closed by the [restore](../restore.md), which replaced the commands below.

**Found by** an independent tester of the store (a model), on real processes. Both cases come from the
[repetition of lost revocations](recovery-forgot-a-reported-revocation.md).

**Symptom.** After a restore, the roster changed before `store recover`, so the lost rosters could not be restored.

- Admin A had replaced a member's key, and B had then revoked the member. A's recovery listed the new key until B recovered too.
- B had revoked a member, and A had added it again. B's recovery removed it, and A's listed no lost addition.

**Cause.** Each admin's change log ends at its own last command. The list of lost changes compares only the last common roster with
the last lost one, and both have the member.

**Fix of the second case.** A recovery lists the addition of a member that the lost rosters revoke and add again, whichever admin recovers first.
An independent tester of this fix (a model) showed that the other admin may have revoked the member again, which this admin's log lacks. The listed change now always says so.

**What remains.** The first case. Neither A's change log nor the store has B's revocation, so A's recovery cannot tell it from a plain lost renewal.

| Rejected | Reason |
|---|---|
| List `add` for every changed member that the store lacks | It would also ask to add a member whose renewal was lost, and that another admin has revoked since |
| Remove a member whose keys are all revoked, instead of listing its renewed key | Tried. It fixes the first case, but locks out every member whose renewal was lost, and three tests of that failed. An admin could then not run its own recovery |
| Repeat no revocation | The store accepted the revoked old key after both recoveries |

**Tests.** In `tests/operations/test_lost_revocations.py`: `test_lost_addition_after_a_repeated_revocation_is_listed` and
`test_lost_renewal_of_a_revoked_member_is_not_listed_as_an_addition`. `test_repeated_renewal_lists_no_key_that_another_admin_revoked` is expected to fail.
