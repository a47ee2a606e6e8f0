# A running replica with a damaged WAL kept voting

**Found by** an independent tester of the latest fixes (a model), together with the [false proof of a loss](damaged-wal-proved-a-loss.md).

**Symptom.** A replica whose WAL was deleted, truncated or replaced while it ran stayed `ready`, and acknowledged writes without a durable log until its next start.

**Cause.** etcd keeps writing to the open file, and a checkpoint compared only the marker.

**Fix.** Each checkpoint requires the WAL to reach the index that etcd had applied before the last quorum probe. Otherwise the replica distrusts its directory and rejoins.
The reader also compares the last record that it read: after a truncation, etcd continues at its own offset, so the index alone misses the hole.
The damaged log is not presented to the peers, since an older copy can end with entries that a leader replaced.

**Why a healthy member passes** (etcd 3.5: `etcdserver/raft.go`, `wal/wal.go`).

| Case | Reason |
|---|---|
| Entries applied before their write, or a slow disk | The Raft loop writes one batch before it passes on the next, and the probe's barrier is in a later batch. The check has no timeout |
| A snapshot from the leader | Its WAL record is synced before it is applied, and the barrier's entry follows it |
| A segment cut | The old segment is synced before the new one is renamed into place |
| A purge | The last segment is never released. A segment that disappears during a read gives an `OSError`, which only logs a warning |
| A record that is being written | It follows the required index, so its CRC error is ignored |

The check never failed in 3,546 calls during 83,000 writes with 5 cuts per member, purges, pauses and 3 snapshots from the leader, nor in 4 minutes of random faults under load.

**What remains.** Damage to earlier records needs [a periodic check](latent-wal-damage.md).
If a majority's WALs are damaged together, the store now stops at once, as it does when their directories are deleted.

**Tests.** `test_running_member_with_a_damaged_wal_rejoins` in `tests/store/test_reverted_disk.py`, and `test_index_check_*` in `tests/store/test_supervisor_directory.py`.
