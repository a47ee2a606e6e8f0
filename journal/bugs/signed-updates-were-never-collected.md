# A replica and a trainer could fill the disks with signed updates

**Found by** the author of the [quota for pushed blobs](replica-filled-its-peers-disks.md) (a model), as its limit.

**Symptom.** A replica pushed any number of updates that a colluding trainer had signed with its next sequence number. Its peers kept them all, and for good if their base version was in the future.

**Cause.** The collector deletes a payload only once no submit can put it into the inbox, and each of these still could.

**Fix.** Of one trainer's unacknowledged updates with its next sequence number, the collector keeps the newest 16. The SDK has one at a time.

**Rejected.** A quota at the push. A refusal fails the whole request, which also carries honest trainers' updates, so one trainer could delay them.

**Limit.** It bounds what is kept, not the rate. Deleted records free their space only with their segment, which can share a retained update for `update_versions` versions.

**Test.** `test_only_the_newest_updates_with_one_sequence_number_are_kept` in `tests/store/test_push_quota.py`.
