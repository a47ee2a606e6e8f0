# `merge` silently dropped a lost revocation

**Found by** an independent tester (a model), on real processes. 0.8.0 revoked the member.

**Symptom.** A restore lost one admin's revocation of a trainer. Another admin then revoked the trainer and added it again. The first admin's `merge` printed "The store lacks none of the saved changes".

**Cause.** A readmission undoes the same revocation in earlier epochs, even if its admin never knew of that one.

**Fix.** The rosters do not show whether that admin knew, so this is a conflict. The member stays, `merge` prints the revocation once as a step to repeat, and the first admin's roster commands ask for `merge` until then.
The tester's script checks only that the trainer is absent, so it still exits with 1; its report accepts a printed conflict.

**Test.** `test_lost_revocation_is_applied_or_printed_after_another_admins_readmission` in `tests/operations/test_restore_readmission.py`.
