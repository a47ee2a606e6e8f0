# A recovery does not roll back once the lost delta has left the retained range (open)

**Found by** an independent tester of the store (a model), on real processes.

**Symptom.** One delta of an embedded store stayed unreadable while trainers committed more than `delta_versions` further versions. After the file was deleted, `store recover`
failed with `no reachable replica has a snapshot for version 71 yet`. `volary rollback` to an intact version restored the head.

**Cause.** The store answers the download of the head with `unavailable`, and the command rolls back only after `not_found`.

No fix was attempted, and there is no test.
