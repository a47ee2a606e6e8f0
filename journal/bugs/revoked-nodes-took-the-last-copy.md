# Revoking unreachable storage nodes destroyed acknowledged updates (fixed)

**Found by** an independent tester of the storage nodes (a model). An admin revoked all three nodes, once through a replica that could not reach them and once while they were stopped.
The command exited with 0, and the three pending updates ended as `payload_unavailable`.

**Cause.** Both checks, for three running nodes and for a last copy, looked only at the nodes that this replica reached.

**Fix.** A revoked node that is unreachable, or whose inventory is incomplete, may hold any slice. The replica copies each pending update that may depend on one to a majority of the replicas, and refuses if it cannot.
A node counts as stopped only if a majority of the replicas report it as unreachable in their heartbeats, since no quorum then acknowledges a copy on it.
Counting every revoked node as running would have been simpler, but would refuse to remove three dead nodes, also in a `merge`. `--allow-update-loss` gives up updates whose holders are gone for good.

**Result.** The tester's script lost 3 of 3 updates before, and none after. Its variant with stopped nodes waits for a version that needs those updates, so it was run from a copy that starts the nodes again after the refusal.

**Tests.** The last four of `tests/storage/test_unknown_holders.py`.
