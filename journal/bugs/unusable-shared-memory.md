# A trainer did not start if `/dev/shm` was inaccessible or had become read-only

**Found by** an independent tester of the clients (a model). No release has the bug.

**Symptom.** `Trainer.__enter__` raised `PermissionError`, or failed with "Read-only file system".

**Cause.** Only the creation of the copy-detection token ignored errors in shared memory. Its lookup and deletion did not.

**Fix.** Those ignore them too. A token that is not writable does not count, since a later process could not have deleted it.

**Cost.** On such a host, the first `synchronize()` waits for the head.

**Test.** `tests/trainer/test_unusable_shared_memory.py`.

**Superseded** by the mechanism in [sdk-work-once.md](../sdk-work-once.md), which has its own tests.
