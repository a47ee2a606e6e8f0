# The holder of a lost write caused no halt while it reached only one replica

**Found by** an independent tester of the core (a model).

**Symptom.** After a [loss](reverted-disk.md), the holder B returned, and reached A but not C. B reported that its entries differ from A's, but A and C still served after 60 s.

**Cause.** A member presented its entries only to a serving majority that it reached itself.

**Fix.** A member that waits because of differing entries presents them once to a serving replica that differs. That replica commits a barrier first, so it speaks for a quorum.
The member keeps its log until it reaches a majority.

**Test.** `test_holder_that_reaches_one_serving_replica_reports_the_loss_and_keeps_its_log` in `tests/store/test_reverted_disk_partition.py`.
