# A conflict of settings made `merge` discard a revocation

**Found by** an independent tester of the restore's fixes (a model), on real processes.

**Symptom.** A lost branch added a trainer, revoked it and changed S, which the store had changed too. After the revoking admin's `merge`, that of the adding admin brought the trainer back for good.

**Cause.** On a conflict, every lost roster was renamed to `*.unmerged`, which no command read. The lost revocation of a replica was forgotten likewise once it had been printed.

**Fix.** `sign`, `merge` and the roster commands read those files like any other, and omit only their conflicts. A lost roster is also kept if the store's chain revoked the key only before their fork, since the lost branch may have added it again in between.

**Cost.** With such a file, each roster command of that admin verifies all saved rosters.

**Tests.** `test_roster_with_a_conflict_still_revokes_and_blocks_no_command` and `test_lost_revocation_of_a_replica_is_printed_by_each_merge_and_blocks_only_until_the_first` in `tests/operations/test_restore_rosters.py`.
