# One damaged record made a restart discard every later version

**Found by** an independent tester of the storage fixes (a model), before the rewind was released.

**Symptom.** With one flipped bit in the record of version 40, an embedded store started at version 39 instead of 100. It
dropped a pin and deleted the later snapshots before any admin had acted.

**Cause.** A start reads the last 64 records for the dashboard. A missing one counted as a
[log that is ahead of the blobs](log-ahead-of-blobs.md), and nothing limited what the rewind could destroy.

**Fix.** An indexed replica needs only the head's record to start. A replica creates a snapshot only after it has indexed
the version, so a snapshot above the gap shows damage, not lag. The head then stays, and the log says how to restore the
blob or to give up the versions. A rollback to a version without its record is refused, since its step could never run.

**Cost.** A store that has lost both a record and an index waits for the operator.

**Tests.** `test_damaged_record_discards_no_later_version` and
`test_head_moves_back_no_further_than_an_intact_index_needs` in `tests/store/test_lost_blobs.py`.
