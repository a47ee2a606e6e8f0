# With full replicas, a second upload was refused everywhere

**Found by** an independent tester of the store's fixes (a model), by reading. No release had the bug.

**Symptom.** The storage nodes lose a pending update while no majority of the replicas has free space. The nodes refuse the second upload and name the replicas, which refuse it as `disk_full`.
The update is then rejected as `payload_unavailable`, although its trainer has it and the nodes could store it.

**Cause.** A second upload goes to the replicas, since the nodes may lose it in the same way. That rule did not ask whether the replicas can store it.

**Fix.** It applies only while a majority of the replicas is reachable and has space.

**Test.** `test_a_lost_update_is_uploaded_again_to_the_nodes_while_the_replicas_are_full`.
