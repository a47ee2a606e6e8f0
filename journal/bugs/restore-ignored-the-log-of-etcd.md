# A restore from intact disks lost the last acknowledged writes

**Found by** an independent tester of the restore (a model), on real processes.

**Symptom.** All five replicas were killed right after an acknowledgement, and four intact disks were restored. The update was in each one's log, and had the outcome `unknown`. The same happened to an embedded store whose
temporary directory was full, and to the backup of a stopped replica whose clock had been ahead.

**Cause.** Three ways to take an old ledger for the newest. etcd commits its database every 100 ms, and only the database was read. Every error while reading a database counted as its absence.
And a copy of the ledger with a modification time in the future counted as that of a running replica, whose database is not read.

**Fix.** The log's transactions after the database's index are evaluated in memory. `prepare` also keeps the state at the end of the log, since no member may have saved the commit index of a confirmed write. A backup stops at the commit index.
Only a missing or corrupt database is skipped, and any other error fails the command. A future modification time proves nothing.

**Rejected.** Starting etcd on a copy with `--force-new-cluster`, which discards the entries after the saved commit index.

**Cost.** A restore may apply a write that was requested and never confirmed.

**Tests.** `test_writes_that_only_the_log_of_etcd_holds_survive_a_restore` in `tests/store/test_restore_replicas.py` compares the replay with etcd's own result.
`test_database_that_cannot_be_copied_is_not_taken_for_absent` and `test_stopped_replica_whose_clock_was_ahead_is_not_taken_for_running` are in `tests/operations/`.
