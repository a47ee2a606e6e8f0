# A reverted replica elected an outdated log although the holder answered

**Found by** an independent tester of the core (a model).

**Symptom.** The link between B and C was cut, A and B acknowledged an update, and A was reverted. In 3 of 7 attempts, A and C then served without the update.

**Cause.** A rightly delayed its start for B's newer log, but B and C could form no quorum. After 15 s A started regardless, and voted for whichever campaigned first.

**Fix.** Such a member's proxy at first admits only the running replicas with the newest log. That ends when it has committed a barrier, or after 8 s. A [later fix](reverted-disk-beside-a-waiting-holder.md) covers more starts.

**Rejected.** Waiting while an answering replica has a higher commit index. A and B are a connected majority, so that breaks promise 5 for as long as the link is cut.

**What remains.** If B's etcd wins no election within those 8 s, B counts as down, and the [loss](reverted-disk.md) is possible. The second case of the test shows
that the store then serves. etcd bypasses the proxy for loopback addresses.

**Cost.** If the newest log's etcd runs but is unreachable, a cold start takes 8 s longer.

**Test.** `test_overdue_start_beside_a_cut_link_prefers_the_holder_of_the_newest_log` in `tests/store/test_reverted_disk_partition.py`.
