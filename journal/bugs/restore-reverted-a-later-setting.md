# A restore with a newer backup reverted a later setting

**Found by** an independent tester of the restore's fixes (a model), on real processes.

**Symptom.** The rule was `mean` in a backup, and an admin had since returned it to `default` in a new epoch. Restoring that backup brought back `mean` without a message. Release 0.8.0 kept `default`:
[the three-way merge](merge-dropped-roster-fields.md) introduced this.

**Cause.** The merge treated the restored history as the newest, and a branch that ended with the fork's value as unchanged.

**Fix.** `store/recovery/setting_merge.py` compares the rosters that changed a setting since the fork, and the change in the later epoch applies. The other value is printed unless the later branch had set it too.

A roster does not say whether `merge` or `set` wrote it. So if the later value is one that the earlier branch had set and replaced, their order is unknown: the restored history's value stays, and the other is printed.

**Tests.** `test_later_setting_stays_when_a_newer_backup_replaces_its_epoch` in `tests/operations/test_restore_rosters.py`, and `test_later_setting_applies_and_the_other_is_reported` in `tests/store/test_roster_branches.py`.
