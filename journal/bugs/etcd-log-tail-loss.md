# A lost end of etcd's log passed the start gate

**Found by** an independent tester of the disks (a model).

**Symptom.** One replica was down. The other two committed three versions and were killed, and the last 4 KiB of one
write-ahead log (WAL) were zeroed. That replica was `trusted`. It and the outdated one both became `ready`, and then
committed different models under the same version numbers.

**Cause.** etcd takes zeros for the end of its log, and the gate knew the log's length only as of its last checkpoint, up
to 5 s earlier. The member's database had applied the lost entries, so it skipped the new entries that got their indexes,
while its peer applied them.

**Fix.** The gate reads the applied index from etcd's database file (`supervisor/database.py`). A directory whose
database is ahead of its log is suspect, and `volary etcd trust` refuses it. With `--force-new-cluster` the log is padded
with empty entries instead, so the writes in the database are kept. A snapshot then makes the other members copy that
database.

etcd commits its database every 100 ms, so a loss of only the newest entries leaves no local trace. That equals a
[reverted disk](reverted-disk.md). The [comparison of the ledgers](etcd-database-damage.md) prevents two chains in either
case.

**Cost.** One read of the database's live pages at each start.

**Test.** `test_log_that_ends_before_its_database_is_suspect_and_can_found_a_cluster`.
