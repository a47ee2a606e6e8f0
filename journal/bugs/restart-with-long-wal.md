# A replica that restarted beside a nearly full WAL segment never started etcd

**Found by** an independent tester of the cluster fixes (a model). The [fix for reverted disks](reverted-disk.md) caused it.

**Symptom.** With 58 of a segment's 64 MB written, a restarted replica stayed `starting`, and its peers' commit rate fell.

**Cause.** The peer that compared the two logs parsed its whole segment twice in Python. That outlasted the request's 10 s
timeout, and each retry started another parse. The restarted replica also parsed its own log a second time. No test had a long log.

**Fix.** A lookup locates the records by their length fields, bisects them, and parses only from the entry to the record that
commits it. Retries share a running search. An entry now counts as past the log's end only by the position that the replica has
followed, so a zeroed record in a serving replica's log cannot halt the store. The comparison waits for a read of the
own log that is still running after an isolation; it had skipped that evidence.

**Cost.** In a 70 MB segment of barriers, on a loaded machine: 0.5 s of CPU at the peer, and 2 s at the restarted replica if its
last write is at the segment's start. Its CRC check of the segment takes 7 s, and existed before.

**Tests.** `tests/store/test_wal_search.py`.
