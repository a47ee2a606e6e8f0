# A cancelled restore revoked a member that was added again

**Found by** an independent tester of the restore's fixes (a model), on real processes.

**Symptom.** A member was revoked, a restore was signed and cancelled, and the member was added again with its old key. `merge` then revoked a trainer again. For a replica, all roster commands of that admin failed, including `merge`.

**Cause.** The revoked keys were the union over the ends of all branches. The unstarted epoch is such an end, and had inherited the revocation.

**Fix.** A revocation belongs to the roster that made it, and a readmission in any descendant undoes it. The readmission also undoes the same revocation in branches of earlier epochs, which a repeated `sign` or another admin's log leaves.
"The same" means the nth of that key in each branch, so a lost second revocation still holds, and a lost readmission never undoes a later epoch's revocation.

The lost revocation of a replica blocks roster commands only until `merge` has printed it, since it takes a roster command to repeat it.

**Still open.** `add` reuses a saved certificate unless the admin's own log shows that it is lost, so another admin's lost revocation of it still applies. Issuing a new one whenever the saved one is unknown would replace
a certificate that a model of which this admin has no files still lists. The failure refuses a member and is printed, so it stays. `test_member_of_another_admins_lost_branch_stays_when_it_is_added_again` is expected to fail.

**Tests.** `test_member_that_was_added_again_after_a_cancelled_restore_remains` in `tests/operations/test_restore_rosters.py`, and the tests of readmissions in `tests/store/test_roster_branches.py`.
