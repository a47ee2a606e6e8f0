# Damage to earlier WAL records accumulated until a restart stopped the store

**Outcome.** An unreadable segment now leads to a rejoin after four scrubs. A member reports its first read error, and leaves only if a majority without such a report serves, so a shared outage stops nobody. Scrubs drop the cached pages first, and include earlier segments. The rest of this entry describes the earlier state.

- **Found by** an independent tester of the core (a model), on real processes. One bit of an earlier record was flipped at each of three
  running replicas in turn. All stayed `ready`. After a crash none could start, and `--force-new-cluster` found no readable log.
- **Cause.** etcd reads its WAL only at a start, and the supervisor only followed its end.
- **Fix.** The reader keeps a checksum of the bytes that it has verified in each segment. Every 15 to 30 s the supervisor rereads them. On a
  mismatch the member rejoins, once a majority serves without it.
- **Not chosen.** Leaving at once: etcd runs correctly without those records, so that would stop a store that needs this member. Parsing all
  records again takes seconds per segment.
- **Failed attempt.** An independent tester of the fix (a model) showed that an unreadable sector only logs a warning. Counting two consecutive
  read errors as a mismatch fixed that, and was undone: another tester blocked the reads at all three replicas, which synchronized their checks.
  All three distrusted their intact logs at once, and the store stayed down. So read errors still cause no rejoin.
- **Cost.** One more CRC per record, and a read of up to 64 MB per segment in each interval.
- **What remains.** The read can be served from the page cache, which hides damage of the medium until the page is evicted. Segments that
  were complete before etcd's last start are not reread. A member that the quorum needs only logs the error.
- **Tests.** `tests/store/test_wal_scrub.py`. The case of a permanent read error is expected to fail.
