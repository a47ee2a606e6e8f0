# After a power loss, replicas and storage nodes waited for each other (fixed)

**Found by** an independent tester of the limits (a model). At the brief's size, the first commit came 67 s after the last replica's start, and the throughput then stayed at half.
With 1,999 pending updates and round trips of 100 ms, it took 75 and 95 s. A tester of the core (a model) found that three stopped nodes with 470 pending updates stop commits for minutes.

**Cause.** A node listens once a replica serves. A replica served only after it had asked each peer in turn for each pending update, 16 at a time, although only the nodes had them.
A step repeated that search after each 32 updates that it deferred. Trainers doubled their bypass of the nodes during the outage, since the nodes refused too.

**Fix.**
- While a node is missing, a replica searches for nothing until it has served for 10 s. Without that wait, it would defer updates and have trainers upload them again just before the nodes answer.
- A search asks all peers at once, with one request for up to 8,192 updates. Only those that some peer holds are then fetched singly.
- Deferrals follow each other without a search in between.
- A client forgets its bypass after 15 s without a head, and when a head says that the nodes are inactive.

A node still waits for the store. Listening from a saved roster would serve members that were revoked since.

**Result.** With 1,999 pending updates, the first commit comes 20 s after the restart, and 14 s after a majority votes. Deferring 470 updates takes 2 s. The run on separate machines was not repeated.

**Costs.** If nodes are down for good, a replica that restarts handles the updates that it lacks 10 s later. A peer of release 0.8.0 has no search, so the old one applies until it is upgraded.

**Tests.** The first three of `tests/storage/test_recovery.py`, and `test_a_bypass_ends_with_its_known_cause`.
