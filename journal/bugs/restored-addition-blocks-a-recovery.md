# A recovery restores the addition of a dead second replica, and cannot finish

Closed by the [restore](../restore.md), which replaced the commands below.

**Found by** an independent tester of the store (a model), on real processes.

**Symptom.** A store grew from one replica to two, and a parameter was set. The founder's backup from before the growth was restored while the second replica stayed down.
`store recover` restored the addition, and failed on the next roster for lack of a quorum. `revoke` was refused, since the store lacked that roster.

**Cause.** A roster that is refused as unavailable is given up only if it changes the replicas itself.

**Workaround.** Start the second replica at its listed URLs with its credentials and an empty disk, without `store init`, and repeat `store recover`. It can then be revoked.
On real processes, that restored the remaining rosters, kept the pin and resumed training in 3 of 3 runs, one of which included the revocation. One run with the old disk
after `etcd distrust` did the same. A revocation by another admin was refused with `halted`. No workaround is known without that replica's key and URLs.

**Test.** `test_stopped_second_replica_can_be_revoked_after_a_recovery_restores_its_addition` in `tests/store/test_later_replicas.py` is a strict xfail that accepts only
the error about the lacking rosters. It writes the two lost rosters to the change log instead of restoring a backup, so its store is not halted. It passes without the
roster that sets the parameter.

**Attempts.** Both resumed training on real processes. Neither was kept, since the present failure loses nothing.

| Attempt | Cost |
|---|---|
| Give up the next roster if one of two replicas is unreachable | The halt ends although the lost revocations cannot be repeated. After the replica's revocation, a revoked member got HTTP 200 until the next recovery. If the replica only started late, a lost parameter was listed instead of restored |
| Let `revoke` remove the second replica from the halted store, despite the lost rosters | The later rosters can no longer be restored. By the code, the store then also ignores the heads that this replica signed, so a lost number could name a second model (`tests/operations/test_revoked_signer.py`) |
