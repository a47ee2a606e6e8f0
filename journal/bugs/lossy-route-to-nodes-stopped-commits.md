# A route that passed heartbeats but no slices stopped commits

**Found by** an independent tester of the core store (a model), on real processes. The [earlier fix](hung-step-on-storage-nodes.md) covered only a complete cut.

**Symptom.** One replica of three was down, and the route between another and the storage nodes dropped packets above 1,300 bytes. Nothing committed in 100 s, and every server was `ready`.

**Cause.** A replica asked its peers to assemble updates only while a node was `unreachable`, and the small inventory polls succeeded.

**Fix.** It also asks while its reads have failed or been slow at three reachable nodes, for updates that the nodes report. It asks only a peer that fetches no payloads itself, so replicas that are all overloaded do not load each other.
Over a slow route its own reads take minutes to fail, so after 5 s the peers' assembly runs beside them, from the other end of the buffer.

**Result.** The longest gap was 10.7 s with the dropped packets, and 14.5 s with a route of 16 kbit/s (one run each, K = 4). A full-size buffer was not measured.

**Cost.** A peer's link carries the buffer twice. If no replica can read an update that the nodes report, its deferral comes at least 5 s later.

**Test.** `test_a_replica_whose_route_passes_heartbeats_but_no_slices_forms_a_majority`.

## With that route at every replica

The same tester then dropped those packets at all three replicas. No peer could help, and commits stopped for 64 to 82 s, against 13 s after a complete cut. The nodes stayed `ready`, so each attempt tried them again,
and the repair task kept clearing the mark that asks trainers for a second upload.

**Failed attempt.** Skipping a node for 10 s after 32 failed reads shortened each attempt, but nothing committed until the fault was removed, after 82 s.

**Fix,** as the tester proposed. After a failed read, the replica pads its polls of that node to 16 KiB, which the node returns, until one succeeds. On such a route the node becomes `unreachable`, and everything proceeds as after a complete cut.
The longest gap was 14.2 s (one run, K = 64).

**Costs.** One padded poll, without interim answers, for each failed or slow read. Both messages have a new optional field, and a node of 0.8.0 does not return the padding.

**Not changed.** The replicas' heartbeats to each other are small too. Such a route between two replicas was not tested.

**Test.** `test_nodes_whose_route_drops_large_packets_are_unreachable_until_it_is_repaired`.
