# `store recover` expired the versions that the backup still held

**Found by** an independent tester of the storage fixes (a model).

**Symptom.** After the restore of a backup that was over `delta_versions` versions old, no earlier model could be exported,
and the rollback that the command reported as lost could not be repeated.

**Cause.** A recovery commits the lost numbers as empty versions, and retention counted them.

**Fix.** The retained range counts only the versions that name a model.

**Cost.** Until the range has passed the lost numbers, a replica keeps one snapshot description for each
`snapshot_interval` of them. They share their chunks. A replica of 0.6.0 still counts the lost numbers.

**Tests.** `test_lost_numbers_do_not_expire_the_surviving_versions` and `test_last_retaining_head_agrees_with_the_plan`
in `tests/store/test_lost_blobs.py`.
