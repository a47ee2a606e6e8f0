# Archived data that is lost everywhere stops more than its own reads (not fixed)

**Found by** developers of the archive and the restore (models), by reading. Both cases need a file that is lost on every disk and in every backup.

**A replica without its index does not serve** if the lost segment has one of its snapshots. The name of a snapshot's description has the hash of its manifest, and a start compares that with the chain.
Skipping such a description would also skip it at every ordinary rejoin, where the manifests are only late, and retention reads the same manifests. That was judged a larger risk than this double loss.

**Archiving stops at a record that a restore gave up.** A segment holds every record of its versions, and its readers verify each against its manifest. A gap needs a new segment format. The later versions stay hot, and nothing is lost.

**Tests.** `test_replica_without_its_index_serves_although_the_segment_of_a_pin_is_lost_everywhere` and `test_versions_after_a_record_that_a_restore_gave_up_are_archived` are expected to fail.
