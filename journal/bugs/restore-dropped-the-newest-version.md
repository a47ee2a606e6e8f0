# A restore dropped the newest version silently, and called fresh updates stale

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** An embedded store lost its database within 1 s of a commit. `sign` listed no loss, and `sign --version n` continued from n - 1 with exit status 0. A pending update of age 0 was rejected as `stale`.

**Cause.** A stored manifest counted only if something proved its commit, and `--version` was only an upper bound. The step computes staleness from version numbers, and an epoch skips about 10^12.

**Fix.** A complete child of the head is printed as lost, and `--version` accepts it if it is the only one. It is not the default, since nothing proves its commit. `--version N` continues from N or fails.
The seal of an epoch's first version has a `max_staleness` that covers the gap, so the unchanged step gives `rolled_back`.

**Rejected.** A new reason, or another order of reasons, in the step. An aggregator of 0.8.0 would recompute other bytes, and sign a lasting `mismatch` alarm.

**Cost.** A store that was stopped during a commit reports that version, although it may never have been committed. `volary audit` of 0.8.0 reports `seal_invalid` for a restore that rejected an update.

**Tests.** `test_version_after_the_copy_of_the_ledger_is_reported_and_can_be_named` in `tests/operations/test_restore_selection.py`, and `test_pending_update_gets_an_outcome` in `test_restore.py`.
