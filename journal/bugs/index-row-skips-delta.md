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

**Remaining.** No manifest holds a hash of the parameters, so a client takes a snapshot's chunk names on trust. A wrong
snapshot that an earlier release built is not detected.

**Cost.** One more query, and one partial decoding per manifest.

**Tests.** `tests/store/test_index_damage.py`: `test_missing_version_row_is_not_skipped_in_a_snapshot` and
`test_damaged_file_never_gives_a_wrong_answer`.
