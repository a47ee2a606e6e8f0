# Missing and lost slices were reported as healthy (fixed)

**Found by** an independent tester of the dashboard (a model). With one of four nodes wiped and down, `under_replicated_count` was 0 while 88 updates had two copies. With all holders wiped, the store was "Healthy".

**Cause.** The count was a by-product of repair, which skips copies on unreachable nodes and slices without a copy, and does not run with fewer than three nodes.

**Fix.** A task of its own counts, every second, the pending and retained updates that the replica lacks and of which the reachable nodes have under three copies, including none.

**Test.** `test_the_status_counts_committed_updates_that_have_lost_copies`.
