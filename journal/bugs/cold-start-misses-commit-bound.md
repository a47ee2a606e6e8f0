# The wait of a cold start broke the 60 s bound

**Found by** an independent tester of the cluster fixes (a model). The [fix for reverted disks](reverted-disk.md) caused it.

**Symptom.** After a power loss with one replica dead, the first commit took 74 s with a slow bank's uploads, 63 s with a long
WAL, and 88 s when a fourth of five replicas started late and replaced another.

**Cause.** The wait for the silent replica took about 52 s, and left nothing for uploads or a step. It began only after the
inspection of the WAL, and each process waited anew.

**Fix.** The wait is what remains of the 60 s:

| Part | Seconds |
|---|---|
| Wait for a silent replica, including the inspection of the WAL | 13, and up to 5 for polls that time out |
| Start of etcd, election, comparison of the ledgers | 3 |
| Uploads of a slow bank | 25 |
| Step | 10 |
| Slack | 4 |

Replicas report that they have waited. One that starts later does not wait again if [a majority](reverted-disk.md) reports it. The slow bank's case now takes 40 s.

A restart beside a hung replica waits as long. With six trainers of 50M parameters behind one 2 Mbit/s link, seven restarts (by two models) led to a commit after 31 to 43 s:
2 s for the process, 15 to 17 s for the waits and the election, 2 s for the comparison of the ledgers, and 11 to 24 s for transfers and the step.
The two commits around such a restart were up to 63 s apart. That includes the 27 s before the kill, which left one of three replicas up and discarded the uploads to the killed one.

**Cost.** After a reverted disk, the only other holder of a write has about 15 s to return instead of 50 s. After that the write is
lost, and the store halts when the holder returns. The bound applies to every power loss; the loss also needs a revert without
`volary etcd distrust`, and a write that the third replica missed.

**Tests.** `test_waits_of_a_cold_start_leave_time_for_uploads_and_a_step`, `test_replica_that_starts_late_does_not_wait_again`.
