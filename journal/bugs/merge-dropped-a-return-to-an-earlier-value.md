# `merge` dropped a lost change that returned a setting to its earlier value

**Found by** an independent tester of the restore's fixes (a model), on real processes.

**Symptom.** One admin had set the rule to `mean`, and another back to `default`, both after the backup. They merged in that order. `mean` stayed, and the second `merge` reported nothing and deleted its roster.

**Cause and fix.** Those of [the reverted setting](restore-reverted-a-later-setting.md). The second `merge` now prints `default` as a step to repeat, and keeps the roster. It does not apply the value, since an admin may have set `mean` deliberately after the restore.

**Test.** `test_later_setting_applies_and_the_other_is_reported` in `tests/store/test_roster_branches.py`.
