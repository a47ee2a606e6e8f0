# Replicas were `ready` although the head could not be exported after a rollback

- **Found by** an independent tester of the core (a model). Every disk was above `min_free_disk_bytes`, but had no space
  for another snapshot. After a rollback, `volary export` timed out, and only the replicas' logs named the disk.
- **Cause.** A download needs the rollback's snapshot. The state only required that the replica itself can rebuild the version.
- **Fix.** While that snapshot does not fit and no peer has it, the replica is `disk_full` and `volary status` says so.
- **Failed attempt.** The first fix ignored the peers. An independent tester of the fixes (a model) showed that two such replicas
  of three then stopped all commits, although the third served the export.
- **Cost.** Such a replica refuses updates. The export still waits for space; the restored version has the same parameters.
- **Test.** `tests/store/test_full_disk.py`.
