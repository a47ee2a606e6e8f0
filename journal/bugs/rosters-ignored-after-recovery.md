# After a recovery, running trainers ignored new rosters

**Found by** an independent tester of the recovery tools (a model).

**Symptom.** After a restore had lost two rosters, trainers refused the replica's next certificate.

**Cause.** A new epoch reset the roster number in the client's replica list, but a second comparison used the lost roster.

**Fix.** That comparison follows the reset. The first roster of an epoch also revokes no certificate of the lost one.
A trainer saves the reset together with the new epoch's head.

**Cost.** None.

**Test.** `test_client_reveals_a_roster_that_the_admin_lacks_and_follows_later_ones` in `tests/operations/test_recovery.py`.
