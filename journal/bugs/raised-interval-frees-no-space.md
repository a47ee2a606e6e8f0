# Raising `snapshot_interval` freed almost no space on a full disk

**Found by** an independent tester of the storage fixes (a model).

**Symptom.** After a change from 16 to 50, 3 of 12 snapshots were deleted, and the store stayed `disk_full`.

**Cause.** An old snapshot waited for the planned one below it, which a full replica does not create.

**Fix.** While the disk is full, the newest planned snapshot that exists is the base. It and the deltas after it are still
read before the deletion.

**Cost.** Downloads apply more deltas until the planned snapshots exist.

**Test.** `test_raised_interval_frees_snapshots_although_no_new_one_fits` in `tests/store/test_full_disk.py`.
