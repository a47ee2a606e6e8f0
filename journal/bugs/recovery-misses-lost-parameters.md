# `store recover` reported success without a model while a replica was down

**Found by** an independent tester of the storage fixes (a model).

**Symptom.** The backups lacked the newest deltas. With one replica still down, the command exited with 0. When that
replica returned, the last version that could be rebuilt had [expired](recovery-expires-surviving-versions.md).

**Cause.** Status calls a version unrecoverable only once every replica has reported, and the command took that silence
for success.

**Fix.** If a replica has not reported, the command downloads the head, and fails with that replica's name if it cannot.
It waits for as long as lost numbers are being skipped, and never selects one of them for the rollback.

**Cost.** One download of the model if a replica is down.

**Test.** `test_recovery_fails_while_a_stopped_replica_may_hold_a_lost_delta` in `tests/store/test_lost_blobs.py`.
