# A replica that signed nothing was `ready`

**Found by** an independent tester of the latest fixes (a model), beside a [withdrawn rollback](rejoined-replica-kept-a-withdrawn-rollback.md).

**Symptom.** `volary status` said "3 of 3 replicas ready" while one refused every step. Stopping another then ended all commits.

**Cause.** The state covered the ledger's quorum and the disk, but not the checks before a signature.

**Fix.** A replica's heartbeat has `signing_error` while the last head or seal that it checked is invalid, or its last result differs from the committed one. A status then lists it as `cannot_sign`, with the cause, and `store probe --ready` fails.

**Rejected.** The same state between the replicas. One that is not `ready` computes no step on a fast store, so its error would never end. An invalid seal would also block the revocation of the replica that wrote it, which needs the others `ready`.

**Limit.** The error ends only with the next valid head, seal or result, or a restart.

**Tests.** `test_status_shows_a_replica_whose_results_differ_until_one_matches` and `test_invalid_seal_is_not_signed` in `tests/store/test_faulty_ledger_writer.py`.
