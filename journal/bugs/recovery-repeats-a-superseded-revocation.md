# A recovery repeats a revocation that another admin's later roster superseded (open)

**Found by** an independent tester of the store (a model), on real processes. Both cases come from the
[repetition of lost revocations](recovery-forgot-a-reported-revocation.md).

**Symptom.** After a restore, the roster changed before `store recover`, so the lost rosters could not be restored.

- Admin A had replaced a member's key, and B had then revoked the member. A's recovery listed the new key until B recovered too.
- B had revoked a member, and A had added it again. B's recovery removed it, and A's listed no lost addition.

**Cause.** Each admin's change log ends at its own last command. The list of lost changes compares only the last common roster with
the last lost one, and both have the member.

**Why the repetition stays.** Without it, the store accepted the revoked old key after both recoveries. No further fix was attempted.

**Tests.** The two that are marked `SUPERSEDED` in `tests/operations/test_lost_revocations.py` are expected to fail.
