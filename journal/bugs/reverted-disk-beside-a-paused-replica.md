# A reverted replica skipped its wait if no other replica answered

**Found by** an independent tester of the core (a model).

**Symptom.** C was paused, A was reverted, and the holder B was down for only 12 s. An acknowledged update was lost.

**Cause.** Only a member that completed a majority of answering replicas [waited](reverted-disk.md). A started alone, and C voted as soon as it resumed.

**Fix.** Silent replicas count towards the majority that a start could complete. A unit test had asserted the old rule, and now asserts the wait.

**Cost.** A replica that starts alone runs etcd 10 s later. The wait counts from its own start, so it ends before that of any replica that starts later.

**Test.** `test_start_waits_for_the_holder_although_no_other_replica_answers` in `tests/store/test_reverted_disk_partition.py`.
