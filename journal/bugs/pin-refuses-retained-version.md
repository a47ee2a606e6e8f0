# `pin` refused a retained version

**Found by** an independent tester of the disks (a model).

**Symptom.** `export` wrote a version that a recent rollback had restored, but `pin` called it not retained. The same
held for the versions between a pin and its snapshot.

**Cause.** `pin` had its own test, which knew only the recent range and the evaluation's candidates.

**Fix.** It uses the plan's test. Its transaction requires the head to be at most the last one at which the version, or
the rollback that restores it, is retained.

**Cost.** None.

**Test.** `test_every_retained_version_can_be_pinned` in `tests/store/test_retention_settings.py`.
