# An interrupted revocation blocked the revocation of a failed replica

**Found by** an independent tester of the latest fixes (a model). The [claim of a revocation](revoked-replica-keeps-vote.md) caused it.

**Symptom.** A `revoke` of a running replica was interrupted, and another replica then failed. Its revocation was refused until some other roster change. In a store of three, the
first could not be repeated either, since it would have ended the quorum.

**Cause.** There was one claim for each roster, and every different one was refused.

**Fix.** A second claim is accepted if the store keeps a quorum however the two requests interleave:

| Case | Reason |
|---|---|
| Each revokes one replica of an odd number | The majority does not fall, so each takes effect only by replacing the roster, and only one of them can |
| The replicas that serve and are in neither claim are a majority of all but one | They are a quorum after any of the removals. The ledger then holds the union of the claims |

**Rejected.** A timeout for the claim. Its request may only be paused, and etcd's removal of a member cannot be made conditional on the ledger.

**What remains.** Other combinations are still refused, such as one of five after an interrupted revocation of two. The error says to repeat the first, or to make any other roster change.

**Tests.** `test_failed_replica_can_be_revoked_after_an_interrupted_revocation` and the next in `tests/store/test_replica_membership.py`.
