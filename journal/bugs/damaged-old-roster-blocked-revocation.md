# A destroyed old roster blocked every roster change of an admin

- **Found by** an independent tester of the recovery fixes (a model), with one flipped bit in roster 1 of an embedded store at roster 3.
- **Cause.** An admin's first command saves every roster back to number 0 in its change log, and failed if one was on no disk.
- **Fix.** The walk ends there, unless the log holds a later roster whose divergence from the store it would hide.
- **Test.** `test_destroyed_old_roster_does_not_block_a_revocation`.
