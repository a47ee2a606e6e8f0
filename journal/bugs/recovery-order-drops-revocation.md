# With two admins, `store recover` could delete a revocation

**Found by** an independent tester of the recovery fixes (a model), before the change log was released.

**Symptom.** The second admin ran the command first. It deleted that admin's saved rosters, and a revoked trainer was
accepted again.

**Cause.** An admin's log began at the roster of its first command. A gap between the backup's roster and that one
looked like a conflicting successor.

**Fix.** The log holds every roster from number 0.

**Cost.** An admin's first roster command downloads all earlier rosters.

**Test.** `test_revocation_is_restored_with_the_earlier_rosters_of_another_admin` in `tests/operations/test_recovery.py`.
