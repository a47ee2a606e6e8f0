# Saved work was merged twice after a restore

**Found by** an independent tester of the clients (a model).

**Symptom.** A state directory was backed up with an unacknowledged update and unsubmitted work. The next process had that update refused as stale, and sent
the work. After a restore of the backup, the work was merged again.

**Cause.** A directory counted as current if the store's last sequence number was at most the outbox's. A refused update leaves its number to the next one.

**Fix.** The outbox's number counts only if the store knows the outbox's ID. Otherwise the saved work is discarded, as for every old copy.

**Cost.** One request at a start whose last update was accepted but not acknowledged.

**Test.** The two tests with an outbox in `tests/trainer/test_replaced_directory.py`.
