# A founder that was reverted to before the store grew ran a second store (partly open)

**Found by** an independent tester of the core (a model), on real processes.

**Symptom.** A store grew from one replica to three. The founder's disk was reverted to before that, and it reached no peer in its first seconds. With all links
up again, it still served its old head, acknowledged updates and committed a second version 4.

**Cause.** It was a majority of its roster. A replica that serves looked for a newer roster only after a conflict with a listed peer, and this one listed none.

**Partial fix.** The only replica of a roster also records the heartbeats of unlisted replicas while it serves. If one of them has a quorum, it fetches the newer
roster, with the same checks of its signatures as at a start. The comparison of the ledgers then makes it rejoin. In the tester's script it stopped serving 5 s after the partition ended.

**Regression.** An independent tester of the store (a model) restored and recovered the founder, and then started the two later replicas. They had a quorum, so the founder adopted their
roster, and its head fell from 47 to 18. Now only a replica whose store was never recovered adopts a roster while it serves, and only a descendant of its own.

| Rejected | Reason |
|---|---|
| Follow a replica without a quorum too | One that is left over from before a restore would stop the restored store |
| Do the same with a roster of several replicas | A test of a backup with an added replica could replace the roster at every replica of a healthy store |

**What remains.** The second store during the partition: the founder's files equal those of a store that never grew. A majority of a larger roster that is reverted
together is not covered either, nor is a founder that was recovered before its store grew, or whose roster changed after the revert. A restored founder that was
neither halted and recovered nor given another roster looks reverted, and follows the later replicas.

**Tests.** `test_sole_replica_adopts_a_newer_roster_only_from_a_serving_replica` and the preceding one in `tests/store/test_later_replicas.py`.
`test_founder_reverted_to_before_the_store_grew_forms_no_second_store` in `tests/store/test_reverted_disk_partition.py` is expected to fail.
