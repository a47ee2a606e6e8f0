# A running replica's damaged WAL halted the store, and withdrew intact versions

**Found by** an independent tester of the latest fixes (a model). The [comparison of the logs](reverted-disk.md) caused it.

**Symptom.** A's WAL was deleted, truncated or replaced by an older copy while A ran. When the intact B restarted, the store halted in about half of the restarts,
and `store recover` withdrew every version and pin since A had last regained its quorum.

**Cause.** etcd keeps writing to the open file, so A stayed `ready`. The WAL on disk ended before B's last write, which A took for proof that the cluster lacked it.

**Fix.** A WAL that ends before etcd's applied index proves nothing, and the replica logs an error. It also [rejoins](damaged-wal-kept-voting.md).

**Test.** `test_damaged_wal_of_a_running_member_proves_no_loss` in `tests/store/test_reverted_disk.py`.
