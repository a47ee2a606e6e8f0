# A damaged index row made a replica build wrong parameters

**Found by** an independent tester of the disks (a model).

**Symptom.** After one flipped bit in the key of a row of `versions` in `index.sqlite`, the replica stayed `ready`, and
`export` wrote wrong parameters with exit status 0. A rollback through that replica spread them to all replicas.

**Cause.** A query checked each returned row against its hash, but not that all rows were returned. The snapshot builder
applied whatever deltas the query listed, so it skipped one.

**Fix.** A query now requires one row per version, each with that version in its manifest and linked to the previous
row by `parent`. Anything else starts a rebuild of the index. The list of deltas also fails if the index has not reached
the last requested version. Clients needed no change: they already verify every manifest that they apply against its
child, up to the signed head.

A wrong snapshot that an earlier release built would make every later one of that replica wrong. So each replica
compares each of its snapshots once with its peers', and replaces one that differs from a majority's.

**Remaining.** No manifest holds a hash of the parameters, so a client takes a snapshot's chunk names on trust. A wrong
snapshot is served until that comparison, which follows within seconds if a majority is up.

**Cost.** One more query, and one partial decoding per manifest. One small request per snapshot and peer.

**Tests.** `tests/store/test_index_damage.py`: `test_missing_version_row_is_not_skipped_in_a_snapshot`,
`test_wrong_snapshots_of_one_replica_are_replaced_by_the_majority` and
`test_damaged_file_never_gives_a_wrong_answer`.
