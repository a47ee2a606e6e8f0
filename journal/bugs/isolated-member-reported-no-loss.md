# A member that ran in isolation dropped a lost write without a halt, or displaced an intact log

**Found by** the intermittent failure of `test_member_that_ran_in_isolation_reports_the_lost_write_before_it_serves`, which a model repeated on overloaded cores. It failed in 4 of about 150 runs.

| Symptom | Cause | Fix |
|---|---|---|
| The member rejoined, and nothing halted (3 runs, one of them traced) | It notes its last entries when its confirmation expires. That read can outlast the next confirmation, which should discard its result. At the next expiry the outdated entries were kept | An expiry replaces the entries |
| The same, found by reading the code | The read also parses the database, which a running etcd may be writing. On an error, nothing was noted | The WAL's commit index is used then |
| The isolated member's history replaced the majority's (1 run; the cause is inferred from its log) | An intact member restarted, and compared its log with one random serving peer. That was the isolated member, so the intact one discarded its log | A log is discarded only if a majority lacks its entries. The other peers are asked only after the first has said so. One that serves but does not answer counts as agreeing, so that it cannot block a rejoin |

**Tests.** `test_isolated_member_notes_its_last_write_despite_a_race` and `test_log_is_not_discarded_on_the_answer_of_one_peer` in `tests/store/test_reverted_disk_partition.py`.
