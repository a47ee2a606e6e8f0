# Storage nodes ignored a revocation that a restore had lost (fixed)

**Found by** an independent tester of the storage nodes (a model). The replicas refused a revoked node and a revoked trainer after a restore, but the node stored 530 kB of new updates, and the trainer downloaded a delta from another node.

**Cause.** The denied certificates applied only to a replica's incoming requests. Neither the choice of nodes, nor the nodes, nor the trainers knew of them.

**Fix.** `Membership.storage_nodes` omits denied certificates, so no poll, copy, scatter or step uses them. Each inventory poll carries the set, and a node applies a certificate once two replicas name it.
The head names the denied nodes to trainers. One replica's word suffices there, since it only chooses whom a trainer asks, and that replica can read updates itself.
An update that only denied nodes hold is deferred, and not rejected.

**Result.** The revoked node stores 0 bytes, and the trainer is refused.

**Tests.** `tests/storage/test_denials.py`.
