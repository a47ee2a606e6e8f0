# One old damaged record cost every later version (partly fixed)

**Found by** the project's own test of restores from incomplete sources, which was expected to fail.

**Symptom.** A record that was damaged on every disk and in every backup did not stop the running store, but a restore had to give up all later versions.

**Cause.** `sign` accepted only a chain with every record, since the epoch's replicas build their index from them.

**Fix.** With `--version`, `sign` continues across missing records, and prints their versions. The manifests still link the chain, so the certificate of the head covers it as before. The epoch's ledger lists the records' hashes.
A replica indexes exactly those as empty, and does not wait for them to become `ready`. Their updates have the outcome `unknown`, like those of any lost version. A damaged segment is written as hot versions, without its damaged blocks.

**Rejected.** Skipping any destroyed record from before the epoch, without a list. A store that lost another one later would then sign `unknown` for merged updates, and no admin would have been told.

**What remains.** A segment holds every record of its range, so the versions from the missing record on stay hot. `volary audit` stops at that record unless it resumes after it: skipping one on the store's word would let a replica hide it.
`audit --backup` checks the rest, with a warning. A missing manifest still ends the chain.

**Tests.** `test_old_record_that_is_on_no_disk_costs_no_later_version` in `tests/store/test_restore_sources.py`, and `test_segment_that_is_damaged_in_every_source_costs_only_its_outcomes` in `tests/operations/test_archived_backups.py`.
`test_audit_continues_after_a_record_that_a_restore_gave_up` is expected to fail.
