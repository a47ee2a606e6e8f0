# Hung step processes, or one replica without the nodes, stopped commits (fixed)

**Found by** independent testers of the storage nodes and of the core (models).

| Fault | Cause | Fix | Gap before | After |
|---|---|---|---|---|
| The step hangs at all three holders of a slice | The lag timer started with the first vote, so only two timeouts of 120 s applied | It starts with the round, unless a worker is copying, and adds as many spares as votes are missing. All attempts share 30 s. A node that held up a step is left out for 60 s | 140 s | 12 s |
| One replica cannot reach the nodes, and another crashes | A peer served only its own copies | After 5 s, the replica has a peer assemble the updates. Until then it defers nothing that a peer may reach | The whole 120 s | 3 s |
| One node sends each slice over 55 s | A read waited for one holder, and a slow success had no penalty | A holder has 2 s. The other holders and the peers follow, and slow holders come last | Minutes | 4 s |

The stall timer first ran from the moment that a worker held its slices. That would have blamed every node that waited for another's copies, so it runs from the first unanswered call.

**Costs.** A step that needs over 30 s on the nodes is computed by the replicas.

**Tests.** `tests/storage/test_faulty_nodes.py`, and `test_a_replica_without_a_route_to_the_nodes_forms_a_majority`.
