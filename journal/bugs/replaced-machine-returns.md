# The old machine of a replaced replica removed its replacement

**Found by** an independent tester of the core (a model).

**Symptom.** A machine was replaced under the same member ID and URLs, and later booted again. It had only outgoing
connections, and used them to remove the replacement from etcd. With one more replica down, the store stopped.

**Cause.** A rejoin removes the member with the requester's peer URL, and assumed that this member is stopped. The peer
that applied the removal checked nothing.

**Fix.** Each supervisor process has a random instance ID. Before a peer changes the membership, it asks the roster's URL
of the requester for a report, and requires the same ID. It removes a voter only if that is the requester's own, its etcd
is stopped, and a majority of the other voters serves. The old machine's `status` says that another process answers at
its URL.

**Cost.** A replica rejoins only if the others can reach its API, which they need for its blobs anyway.

**Test.** `test_old_machine_of_a_replaced_replica_removes_no_member`.
