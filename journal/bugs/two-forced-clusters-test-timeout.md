# The test of two forced clusters timed out intermittently

**Found by** a run of `make test`.

**Symptom.** `test_two_forced_clusters_do_not_both_serve` waited in vain for "another ledger", after one etcd had stopped.

**Cause.** A starting etcd replays its log. Between the entries that added the old members and those that removed them,
it connects to those members. If the other forced member has finished its own replay, it refuses the connection as one
from a removed member, and the slower etcd exits. Its supervisor then tries to rejoin, but the test drops `ListMembers`.

The store is correct on this path. Neither member has served at the exit. Without the dropped requests, the slower one
rejoins the faster one, and all three replicas have every key (7 of 7 runs).

**Fix.** The test also blocks the connections between the two etcd members until both have compared their ledgers. Its
assertions and timeouts are unchanged.

**Test.** The short log of the test gave no failure in 120 runs. With a log of 30 MB, and the second member started after
the election of the first, 3 of 3 runs failed. With 20 MB and blocked connections, 7 of 7 passed.
