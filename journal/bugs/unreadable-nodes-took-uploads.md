# Storage nodes that could not read kept taking uploads

**Found by** an independent tester of the core store (a model). The volumes of all three nodes accepted writes and failed every read. Nothing committed for the fault's 100 s, against 3.4 s with the nodes killed.

**Cause.** The nodes' probe only wrote, so they stayed in use. Trainers uploaded the missing payloads again, but to the same nodes.

**Fix.** The probe also reads its byte back from the medium, so such a node is `disk_failing`. And a replica refuses to admit a missing payload through a node, which sends its trainer to the replicas.
That also covers faults that the probe does not meet, and trainers of 0.8.0.

**Cost.** One read a second. After the loss of several nodes, the second uploads use the replicas' links, which carry about 100 a second at 50M parameters.

**Tests.** The last two of `tests/storage/test_failing_disks.py`.
