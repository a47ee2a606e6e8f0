# A route that passed heartbeats but no slices stopped commits

**Found by** an independent tester of the core store (a model), on real processes. The [earlier fix](hung-step-on-storage-nodes.md) covered only a complete cut.

**Symptom.** One replica of three was down, and the route between another and the storage nodes dropped packets above 1,300 bytes. Nothing committed in 100 s, and every server was `ready`.

**Cause.** A replica asked its peers to assemble updates only while a node was `unreachable`, and the small inventory polls succeeded.

**Fix.** It also asks while its reads have failed or been slow at three reachable nodes, for updates that the nodes report. It asks only a peer that fetches no payloads itself, so replicas that are all overloaded do not load each other.
Over a slow route its own reads take minutes to fail, so after 5 s the peers' assembly runs beside them, from the other end of the buffer.

**Result.** The longest gap was 10.7 s with the dropped packets, and 14.5 s with a route of 16 kbit/s (one run each, K = 4). A full-size buffer was not measured.

**Cost.** A peer's link carries the buffer twice. If no replica can read an update that the nodes report, its deferral comes at least 5 s later.

**Test.** `test_a_replica_whose_route_passes_heartbeats_but_no_slices_forms_a_majority`.
