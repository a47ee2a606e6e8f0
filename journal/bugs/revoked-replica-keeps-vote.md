# `revoke` returned while the replica still voted in etcd

**Found by** two independent testers, of the core and of the recovery tools (both models).

**Symptom.** With one of four replicas down, the admin revoked a running one and stopped it. Two of the roster's three
replicas ran, but no version committed. Two quick revocations in a store of five had the same effect at any later time.

**Cause.** The roster and etcd's voters were two memberships. The command checked only the first, and etcd's leader removed
the voter at least 5 s later. That removal needs a majority of the old voters.

**Fix.** The request that changes the roster also changes etcd (`supervisor/voters.py`):

1. It counts the replicas that serve and stay valid in the new roster. They must be its majority.
2. It removes the members of earlier revocations.
3. If the removal lowers the voters' majority, as from four to three, it removes the revoked member first, because the roster change
   closes that member's connections. Stopped members go before running ones. A removed voter waits 20 s before it rejoins, so it cannot overtake step 4.
4. It replaces the roster, and answers only when etcd has no unlisted member. A repeated request repeats this wait.

At first, step 3 ran only if the remaining replicas were no majority of the current voters. An independent tester of the core (a model) revoked one of
four healthy replicas, and killed another just after the roster change. Two of four voters remained, and the store stayed down until that disk returned.

An independent tester of the operator's tools (a model) revoked two of four replicas at once, while a third was down. Both requests passed step 1 and removed
a voter, which left the dead one and one other. So a request that revokes a replica first claims that removal in the ledger by compare-and-swap. There is one claim
for each roster. It has no timeout, since the request that holds it may only be paused. At first only step 3 claimed. A request that passed step 1
before the other's removal then skipped step 3, and could still replace the roster. Nor did a request claim a replica whose report had only timed out.

A replica cannot confirm its own removal, so it answers `unavailable`, and the client asks another. The leader's periodic
removal stays, for a request that was interrupted or that a replica of release 0.6.0 served.

**Cost.** `revoke` of a replica takes up to an election longer. `replica_urls` must list another replica than the revoked
one. After an interrupted revocation, that of another replica is refused [if both together could end the quorum](interrupted-revocation-blocked-another.md).

**Tests.** `test_revoked_replica_can_be_stopped_as_soon_as_the_request_returns` and the next four in `tests/store/test_replica_membership.py`.
