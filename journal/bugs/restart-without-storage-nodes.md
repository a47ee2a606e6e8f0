# A replica that restarted while the storage nodes were down stayed `repairing` (fixed)

**Symptom.** In one of two runs of `scenarios/storage_faults.toml`, a replica restarted just after all six nodes were killed. It was `ready` only when they returned 70 s later, and the run failed. No promise was broken.

**Cause.** A replica learns from the nodes which updates they hold, and does not save that. After the restart, it counted the retained versions' payloads as missing.

**Fix.** `ready` tells an operator that the next replica's disk may be taken. So a payload no longer counts once every replica has answered that it lacks it. The replica keeps asking, and the payload counts again if a peer is silent.

**Test.** `test_a_replica_that_restarts_while_the_nodes_are_unreachable_misses_no_payload` in `tests/storage/test_durability.py`.
