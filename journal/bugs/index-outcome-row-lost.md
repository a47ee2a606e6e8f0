# A damaged index row made a merged update `unknown`

**Found by** a model's review of the store, and reproduced by an independent tester of the disks (a model).

**Symptom.** After one flipped bit in the table `outcomes` of `index.sqlite`, a `ready` replica answered `unknown` for a
merged update.

**Cause.** A row that is found is confirmed in the version's record, but nothing confirmed that no row exists. A changed
key can also hide its neighbours, since it breaks the order of the B-tree.

**Fix.** The ID prefixes form 2^20 buckets, and another table holds a checksum of each bucket's rows. A lookup reads the
whole bucket, compares the checksum, and starts a rebuild if it differs. A third table holds the version count and the
sum of all checksums, which detects at start a file whose pages have different ages.

A check of the whole table at start was rejected without a trial: it has over a billion rows after a year at 40
updates/s, and damage during a run would go unnoticed.

**Migration.** The schema version is now 3. The first start computes the checksums from the existing rows, in one scan.
Those may already be damaged, so the history scrub also compares each record with its rows. Until it reaches a version,
damage from before the upgrade can still give `unknown`.

**Cost.** One more row is written per update, and a lookup reads about 1,000 rows after a year at that rate.

**Tests.** `tests/store/test_index_damage.py`: `test_changed_outcome_row_does_not_make_an_update_unknown`,
`test_damaged_file_never_gives_a_wrong_answer` and `test_checksums_follow_a_migration_and_a_deletion`.
