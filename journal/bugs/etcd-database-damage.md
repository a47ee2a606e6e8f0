# One flipped bit in etcd's database deleted a pinned version everywhere

**Found by** an independent tester of the disks (a model). The manual had listed the missing detection as a limit.

**Symptom.** A bit changed a version number in one replica's list of pins. The next `volary pin` through that replica
wrote the list back, and retention deleted the version at all replicas.

**Cause.** bbolt has no checksums for values, and no replica compared its keys with another's.

**Fix.** Three checks use one hash of all keys, values and modification revisions at one revision.

| When | Compared with | On a difference |
|---|---|---|
| Before etcd starts | The last confirmed hash, in the marker file. The database file is parsed directly | The directory is suspect |
| Every 5 s | The last confirmed hash, read again through etcd | etcd stops, and the member rejoins |
| Before the replica uses etcd, and every 5 s | The other replicas' hashes at the same revision | The member rejoins if a majority agrees against it. Otherwise it does not serve until a majority agrees with it |

The two local checks exist because two members cannot tell which of them is wrong. Without them a damaged leader could
send its database to the returning third member, and the two would outvote the intact one. A value that is newer than the
recorded hash is [compared with the WAL](damaged-leader-outvoted-intact-replica.md).

A member that has never been confirmed does not stop a confirmed one. It still votes, since its log has checksums, so a
store with one damaged and one stopped replica can continue at the third.

| Rejected option | Reason |
|---|---|
| etcd's `--experimental-initial-corrupt-check` and periodic check | The first skips peers at another compaction revision. The second raises an alarm that stops all members, and trusts the leader |
| A checksum in each value | Release 0.6.0 could not read it during a rolling upgrade, and it misses lost keys and skipped entries |

**Cost.** Every 5 s, each replica reads all keys three times and each peer's once, each after a barrier. A start takes
one more round of requests, up to 2 s if a replica is silent. Replicas of release 0.6.0 cannot compare, and count as equal
until they are upgraded. The marker has a new optional field.

**Tests.** `tests/store/test_supervisor_damage.py`.
