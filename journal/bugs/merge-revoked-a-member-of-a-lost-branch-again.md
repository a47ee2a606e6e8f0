# `merge` revoked a member that was added again after a restore

**Found by** an independent tester (a model), on real processes. 0.8.0 did not have the fault.

**Symptom.** An admin added and revoked a trainer, and a restore lost both rosters. That admin added it again. The next roster command asked for `merge`, which revoked it.

**Cause.** `add` reused the certificate. The store's rosters had never revoked it, so the addition did not count as a readmission.

**Fix.** `add` issues a new certificate for the same key if the admin's log lists the saved one only in lost rosters. Letting every later addition undo the revocation was rejected: another admin's `merge` of the lost addition looks the same.

**Costs and limits.** The member needs the new `NAME.crt`. After a restore, `add` reads the admin's log once more. It still reuses a certificate that another model lists, since both share the file, or whose revocation is only in another admin's log.

**Test.** `test_member_of_a_lost_branch_stays_when_it_is_added_again` in `tests/operations/test_restore_readmission.py`. It replaces an expected failure that edited the roster directly, without `add`.
