# With unequal retention, a recovery does not reach the intact pin

Closed by the [restore](../restore.md), which replaced the commands below.

- **Found by** an independent tester of the recovery's fixes (a model), on one cluster with `delta_versions` of 16, 512 and 512.
- **Symptom.** A delta was on no disk, and had expired at the first replica. `store recover` timed out twice. `volary rollback` to the pin worked.
- **Cause.** The status lists unrecoverable versions only within the shortest retention. The recovery tries to pin the version before
  them, and the other replicas answer `unavailable`, not `not_retained`.
- **No fix was attempted.** It was found too late for another change to be tested. Skipping every unavailable version would roll back too
  far after a transient error.
- **Test.** `test_recovery_skips_a_lost_version_that_only_some_replicas_retain` is expected to fail. It simulates that answer.
