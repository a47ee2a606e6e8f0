# A store of one etcd replica could not revoke a second that never ran

**Found by** an independent tester of the cluster fixes (a model).

**Symptom.** After `consortium add` with a wrong port, nothing committed, and `revoke` failed. Nothing was lost.

**Cause.** The new roster's majority is 2 of 2, and the revocation is a write. The second replica cannot answer before the `add`, which
issues its certificate.

**Fix.** A replica that is etcd's only voter accepts, without a second copy, a roster that revokes the other of two replicas. It has the
whole log, and every majority included it, so it has each blob. After a restart it refuses other writes until that request.

This does not bring back [two forced clusters](two-forced-clusters.md). A replica never revokes itself, so one request changes only one of them,
and the other still has no majority.

The first version of this fix failed after a restart if the second replica had registered as a learner, for example behind a firewall
that drops only etcd's peer port. An independent tester of the recovery fixes (a model) found that. The ledger was readable only with one
etcd member and no answer from the other replica. In a roster of two, only voters and serving replicas count now.

**Test.** `test_second_replica_that_never_ran_can_be_revoked`.
