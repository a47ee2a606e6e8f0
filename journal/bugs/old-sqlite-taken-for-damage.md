# An older SQLite was taken for a damaged index

**Found by** an independent reviewer of the code (a model). With SQLite 3.26, as in RHEL 8, a replica was `HEALTHY`, committed nothing, and rebuilt its index over 200 times in 30 s.
With 3.30 to 3.32 the rebuilds began at the first checkpoint.

**Cause.** Two statements used an aggregate's `FILTER` (3.30) and `UPDATE ... FROM` (3.33). A syntax error has the same result code as a damaged schema.

**Fix.** They use `CASE` and an upsert, which 3.24 has. A replica refuses to start with an older library, and names both versions. The tests of the index, the packs, the archive and the metadata store pass with 3.26.0.

**Related.** The metadata store accepted an entry without a checksum, because release 0.6.0 might have written it after a downgrade. That also accepted a changed revision, and nothing noticed a lost entry.
Entries and checksums must now match one to one. A file without the table of checksums still gets one. A file that 0.6.0 wrote to after a later release had opened it must first be opened by 0.8.0.

**Tests.** `test_statements_use_neither_filter_nor_update_from`, `test_sqlite_below_the_minimum_is_refused_and_not_taken_for_damage` and `test_sqlite_refuses_an_entry_without_its_checksum_and_the_reverse`.
