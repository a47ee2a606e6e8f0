# A recovery does not roll back once the lost delta has left the retained range (open)

**Found by** an independent tester of the store (a model), on real processes.

**Symptom.** One delta of an embedded store stayed unreadable while trainers committed more than `delta_versions` further versions. After the file was deleted, `store recover`
failed with `no reachable replica has a snapshot for version 71 yet`. `volary rollback` to an intact version restored the head.

**Cause.** The store answers the download of the head with `unavailable`, and the command rolls back only after `not_found`.

**Test.** `test_recovery_rolls_back_to_a_pin_after_a_lost_delta_has_expired` in `tests/store/test_lost_blobs.py` is a strict xfail that accepts only this error.
It passes if `_can_download_head` is mocked to return false.

No fix was attempted, since none could be checked independently before the release.
