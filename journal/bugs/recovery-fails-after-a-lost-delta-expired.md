# A recovery does not roll back once the lost delta has left the retained range

**Found by** an independent tester of the store (a model), on real processes.

**Symptom.** One delta of an embedded store stayed unreadable while trainers committed more than `delta_versions` further versions. After the file was deleted, `store recover`
failed with `no reachable replica has a snapshot for version 71 yet`. `volary rollback` to an intact version restored the head.

**Cause.** The store answers the download of the head with `unavailable`, and the command rolls back only after `not_found`.
Three replicas failed differently: they offer a peer's expired snapshot, and the download reports the missing delta as `not_retained`.

**Fix.** If status lists the oldest retained version as unrecoverable and no rollback follows it, the command asks for the head's snapshot. The head counts as lost if
a replica answers that there is none, or if only an expired one exists and the download from it finds a gap. The check for unreadable files applies as before.
The command then rolls back to the newest intact pin. Without one, it asks for a `volary rollback`.

| Rejected | Reason |
|---|---|
| Roll back after any `unavailable` | An outage has the same reason code, and status also lists a version whose record is only unreadable |
| Answer with `not_found` | Trainers must retry while a snapshot is being built |

**Cost.** The command matches the text of the replica's error. If that text changes, it fails as before.

**Tests.** `test_recovery_rolls_back_to_a_pin_after_a_lost_delta_has_expired` and `test_recovery_does_not_roll_back_if_the_snapshot_is_temporarily_unavailable` in
`tests/store/test_lost_blobs.py`, and `test_recovery_does_not_roll_back_after_an_unreadable_delta_has_expired` in `tests/store/test_transient_read_errors.py`.
