# An audit exited with 0 for versions that nobody had checked

**Found by** an independent tester of the system's limits (a model).

**Symptom.** At full size an aggregator verified 44 of 141 versions, and the audit exited with 0.

**Cause.** `incomplete` had the status of `passed`. An aggregator that was behind took the newest version of a list that it had read long before, and began each pass with the oldest again.

**Fix.** `incomplete` exits with 3, unless `--require-verified-from` accepts the gap. An aggregator that retention has overtaken lists the versions again after each report, and takes the newest until it has caught up.
Its capacity is unchanged, and the run at full size was not repeated.

An aggregator reads its own report from two replicas instead of a certificate. So it works with replicas of 0.8.0, and can be upgraded before they commit a rule version that its old release cannot recompute.

**Tests.** `test_aggregator_that_is_behind_prefers_a_new_version_to_its_backlog`, and the exit statuses in `tests/operations/test_verification.py`.
