# A replica stayed `ready` with corrupt blobs

**Found by** a model's review of the store and by an independent tester of the disks (a model).

**Symptom.** A replica with 28 of 35 blobs corrupt was still `ready` after 30 s. Another found a corrupt record in a pack,
answered `unavailable` for it, and did not fetch it again.

**Cause.** The scrub paused for 10 minutes however short its pass was, and a finding did not start it. The repair of the
chain looked only for lost files, and a corrupt packed blob loses only its row.

**Fix.**

- The pause is twice the duration of the pass, from 10 s to 10 minutes.
- Any read that finds a corrupt file or payload starts a pass, and the replica is `repairing` until a whole pass finds none.
- A corrupt packed blob makes the replica check the whole pack, and repair the chain.
- Each inventory verifies the snapshots' descriptions, which are small.

**Remaining.** Damage that nothing has read is unknown until the scrub reaches it. That is about 15 s in a small store,
and half an hour with 23 GB. It is never served, since every read verifies the hash.

**Cost.** A small store reads its blobs more often. After a finding, a store with 23 GB is `repairing` for 20 to 60
minutes, in which it serves as usual.

**Tests.** `tests/store/test_file_damage.py`: `test_one_corrupt_blob_ends_readiness_until_all_are_checked`,
`test_one_corrupt_read_reports_every_corrupt_blob_of_the_pack` and `test_damage_to_each_kind_of_file_is_repaired`.
