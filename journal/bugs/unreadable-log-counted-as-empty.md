# An unreadable log counted as empty at the start gate

**Found by** an independent tester of the core store (a model). One of three replicas had a volume outage while its process ran, and a second returned with an old disk.
The two outdated replicas served within seconds. Four acknowledged updates were unknown, and version 2 got a second certified hash. Only one disk had lost data.

**Cause.** An `EIO` made the directory suspect or empty, and the supervisor reported that state. The gate took the report as an answer with an empty log.
Two more places had the same mistake. A running member that could not read its log reported its last known position. And any three exits of etcd whose text was not on
a list of external causes, such as a thread limit, made an intact log count as empty.

**Fix.** A report says whether the last read failed, and such a report is no answer. `volary status` names the replica. The list of exits is reversed for the gate:
a log counts as lost only after etcd has named damage in it. Each of those texts was looked up in the binary of etcd 3.5.30. An unknown exit still leads to a rejoin
while a majority serves, which is harmless. A member whose volume takes no write no longer registers as a learner, which made the others wait for it.

Sending no report at all was the first idea. A member with one bad sector could then never rejoin, since its peers check its report before they replace its ID.

**Cost.** After a power loss, a replica with a lasting read error, or with damage that etcd reports in other words, blocks the others if it may have the newest log.
The operator ends that by emptying its `data_directory`.

**Tests.** `test_gate_waits_for_a_holder_that_cannot_read_its_log` and `test_log_counts_while_etcd_exits_for_an_unknown_cause`.
`test_cold_start_skips_a_newest_log_only_if_it_is_damaged` had an invented message of etcd, and now has a real one.

## Every place at which the supervisor gives up a log

| Place | Evidence |
|---|---|
| The marker is deleted | It is absent, malformed or replaced; the log is shorter than what etcd wrote; a segment or the database fails its checksum; the leader has an acknowledgement that the log lacks. No read error |
| A log counts as empty at the gate | The same, read without an error, or three exits of which the last names damage |
| The directory is replaced | A quorum has committed the new ID. For a log that may be intact, a majority of the other replicas confirm that. The old files are kept |
| The old ID is resumed | The log is lost by the evidence above, every replica has answered, and a majority has intact logs |
