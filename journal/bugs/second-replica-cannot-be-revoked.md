# A store of one etcd replica cannot revoke a second that never ran (open)

**Found by** an independent tester of the cluster fixes (a model).

**Symptom.** After `consortium add` with a wrong port, nothing commits, and `revoke` fails. Nothing is lost.

**Cause.** The new roster's majority is 2 of 2, and the revocation is a write.

**Not fixed.** The second replica cannot answer before the `add`, which issues its certificate. A write by one of two replicas
is what [forked two forced clusters](two-forced-clusters.md): an etcd cluster of one member does not show that the other replica
never ran. A fix needs a roster state for a replica that has not yet joined. Until then, run the second replica at the listed
URLs, or grow the store only after checking them.

**Test.** `test_second_replica_that_never_ran_can_be_revoked` (expected to fail).
