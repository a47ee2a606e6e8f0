# A resumed replica cancelled the preference for the newest log

**Found by** an independent tester of the core (a model). The [earlier fix](reverted-disk-beside-a-waiting-holder.md) was incomplete.

**Symptom.** C was paused. A and B committed two versions and crashed, and A was reverted. B started 7 s after A, and C resumed during A's last poll at its gate.
A and C served without the versions, in 2 of 2 runs, although A had B's report.

**Cause.** For up to 2 s after a pause, etcd still names its old leader, so C reported that it served. One such report cancelled the restriction to the newest log.

**Fix.** Only a serving majority cancels it. The comparison of the logs then commits a barrier first, which proves the quorum.

**Cost.** If a starting replica gets reports from only a minority of a serving store, and the leader is not the one with the newest log among them, it joins up to 20 s later.

**Test.** The last case of `test_no_outdated_log_is_elected_while_the_holder_waits_at_its_gate` in `tests/store/test_reverted_disk_partition.py`.
