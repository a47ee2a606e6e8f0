# A storage node's false report kept wiped replicas from fetching an update (fixed)

**Found by** an independent tester of the core (a model). One node pushed one slice to an honest node, claimed all four, and refused the upload, which then went to the replicas.
Their disks were replaced one at a time, each while all were `ready`, and the update ended as `payload_unavailable`.

**Cause.** A replica did without its copy if two nodes reported the update, and one each slice.

**Fix.** It does so only if three nodes have reported each slice, or if no reachable peer has the update. That holds for pending and for retained updates, and is part of the inventory that decides `ready`.
Fetching every update with under three copies would have pulled whole buffers through each replica's link after any node's wipe.

**Costs.** While copies are missing, one search a second at each peer, until all have answered.

**Result.** The update is merged. The tester's faulty node wraps a method that gained an argument, so an adapted copy ran.

**Test.** `test_a_false_report_does_not_keep_a_wiped_replica_from_fetching_an_update`.
