# A damaged recent value spread by a Raft snapshot

**Found by** an independent tester of the clients' history (a model).

**Symptom.** C was far behind. A and B lost power just after a pin or an acknowledgement, and a bit of that value flipped in A's
database. A sent its database to C, and the two outvoted B.

**Cause.** The check before etcd starts covered only the keys up to the last confirmed hash, which is up to 5 s old. It covered none
if etcd had not yet flushed that revision.

**Fix.** The marker also keeps the confirmed hash before the last one, with a log index. Before etcd starts, the database must match
that hash, and each later value must be put by an entry of the WAL, which has checksums.

**What remains.** The comparison with the WAL is skipped for about 10 s after the member has received a snapshot. Damage to a new value
while etcd runs is found only by the next comparison with the peers.

**Cost.** The marker has another optional field. An idle replica writes it twice in 5 s instead of once.

**Test.** `test_value_that_is_newer_than_the_recorded_hash_is_compared_with_the_wal`.
