# After "Lost majority", updates were acknowledged with their IDs on one disk

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The rebuilt replicas could reach the selected replica's API, but not its peer port. It acknowledged updates
and committed versions as etcd's only voter. The loss of that one disk then left no log.

**Cause.** The ledger was open as soon as the local member voted. The rebuilt replicas stored the blobs.

**Fix.** Writes need [a majority of the roster with the same ledger](two-forced-clusters.md). The selected replica can
still be read while fewer than a majority of the replicas run.

**Cost.** After the procedure, commits resume only when a majority has rejoined.

**Test.** `test_forced_member_accepts_writes_only_once_a_majority_votes`.
