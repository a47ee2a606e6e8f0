# A recovery removed a member that the same admin had added again

**Found by** an independent tester of the operator's tools (a model), on real processes. Release 0.6.0 repeats no revocation.

**Symptom.** A member was added and revoked after the backup, and a recovery could restore neither roster. The admin later added the same certificate again.
Its next `store recover` removed the member, although nothing was lost.

**Cause.** The restored store had never listed the member, so no roster repeated the revocation, and it stayed pending.

**Fix.** An accepted addition deletes that admin's lost revocations of the added certificate. Another admin's addition cancels nothing, since that admin may
only be repeating the lost addition without knowing of the revocation.

**Test.** `test_addition_cancels_only_the_lost_revocation_of_its_certificate` in `tests/operations/test_lost_revocations.py`.
