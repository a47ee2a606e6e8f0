# `store restore merge` dropped a privacy policy, and deleted its only copy

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** A second admin required privacy after the last backup. After a restore, its `merge` said that nothing was lacking, and deleted the saved roster. Record counts vanished too.

**Cause.** The comparison of two rosters covered only the parameters and the certificates, and an empty comparison allowed the deletion.

**Fix.** The comparison iterates over the structs' fields, so it also covers later ones. `sign` and `merge` share one three-way merge: each parameter, record count and URL of a lost branch applies unless the store's branch has
changed it since their fork. K, f and their minimum move together. Privacy takes the lowest epsilon and delta of all branches, and stays closed. A conflict is printed, and its roster's file is renamed instead of deleted.
A roster stays in the log if it alone records the revocation of a member that the store never had.

The first merge compared a branch only with the store's. Seed 110 of `test_restore_sequences.py` then reported a record count as lost that a later, also lost epoch had replaced; had that epoch
returned to the original value, the old one would have come back. A value that any newer branch has had is now outdated, and a lost epoch's rosters stay in the log. That rule was [too broad](restore-reverted-a-later-setting.md).

`sign` could also overwrite a saved roster with another branch's of the same number. The second one now gets its hash in its name.

**Tests.** `test_every_lost_field_returns_and_keeps_later_changes`, `test_merge_takes_the_strictest_terms_and_keeps_a_roster_that_it_cannot_repeat` and
`test_cancelled_restore_overwrites_no_saved_roster` in `tests/operations/test_restore_rosters.py`.
