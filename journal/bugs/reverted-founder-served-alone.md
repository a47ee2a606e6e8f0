# A founder that was reverted to before the store grew ran a second store (partly open)

**Found by** an independent tester of the core (a model), on real processes.

**Symptom.** A store grew from one replica to three. The founder's disk was reverted to before that, and it reached no peer in its first seconds. With all links
up again, it still served its old head, acknowledged updates and committed a second version 4.

**Cause.** It was a majority of its roster. A replica that serves looked for a newer roster only after a conflict with a listed peer, and this one listed none.

**Partial fix.** The only replica of a roster also records the heartbeats of unlisted replicas while it serves. If one of them has a quorum, it fetches the newer
roster, with the same checks of its signatures as at a start. The comparison of the ledgers then makes it rejoin. In the tester's script it stopped serving 5 s after the partition ended.

| Rejected | Reason |
|---|---|
| Follow a replica without a quorum too | One that is left over from before a restore would stop the restored store |
| Do the same with a roster of several replicas | A test of a backup with an added replica could replace the roster at every replica of a healthy store |

**What remains.** The second store during the partition: the founder's files equal those of a store that never grew. A majority of a larger roster that is reverted
together is not covered either.

**Tests.** `test_sole_replica_adopts_a_newer_roster_only_from_a_serving_replica` in `tests/store/test_later_replicas.py`.
`test_founder_reverted_to_before_the_store_grew_forms_no_second_store` in `tests/store/test_reverted_disk_partition.py` is expected to fail.
