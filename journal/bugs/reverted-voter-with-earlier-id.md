# After a removal, a disk from before a rejoin stopped the store

**Found by** an independent tester of the start gate's fixes (a model). One of three replicas was removed, and another returned with a snapshot from before its own last rejoin. All three ran, and nothing committed.

**Cause.** That log was intact, but under an ID that the cluster had removed. It could not vote, and was not lost, so its replica did not [resume the current ID](removal-weakened-the-store.md).

**Fix.** A report names its log's ID. The log counts as lost if a majority of the other replicas, each with a newer log, has saved one other ID for that URL.
The newest list alone would suffice for honest replicas, but one liar could then have an intact log replaced.

The tester also read that a replica with a read error that reached one of two peers gave up its ID before it asked for the confirmation. It now counts the serving peers first.

**Tests.** `test_store_survives_a_revert_to_an_earlier_id_after_a_removal` and `test_log_under_a_replaced_id_is_lost_only_if_a_majority_has_saved_its_successor`.
