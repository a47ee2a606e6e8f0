# A running clone of a replica stops the store (fixed, except with memory)

**Outcome.** At the [start gate](../start-gate.md), each peer calls the requester's URL and refuses another process than the one that answers there. A clone that was taken with its memory passes no gate. The rest of this entry describes the earlier state.

**Found by** an independent tester of the core (a model), on real processes.

**Symptom.** A block-level copy of a follower started at another address while the original ran, and at first reached only the partitioned leader. In three of four
runs nothing committed for 75 s or more after the partition. Stopping the clone ended that. No loss was seen.

**Cause.** The copy looks intact, so it passes the start gate and votes under the original's etcd ID. The peers check `instance_id` only for a change of the members.

**Not implemented.** A peer could compare `instance_id` at the replica's URL before each start. Every restart would then depend on that request, and a clone that was
taken with its memory passes no gate.

**Test.** `test_clone_of_a_running_replica_starts_no_etcd` in `tests/store/test_replica_membership.py` shows the second process with one ID, not the outage. `test_clone_with_memory_stops_while_only_one_peer_answers` is expected to fail.
