# Saved work was dropped after a start on an empty or old state directory

**Found by** an independent tester of the SDK's fixes (a model).

**Symptom.** A trainer that had submitted before started on an empty directory, trained, and stopped before its first acknowledgement.
The next start deleted the saved work unused, and logged nothing. The same followed the restore of an old copy.

**Cause.** A directory is an old copy if the store has a later sequence number, and its saved work may then have been sent already. The directory
knew only the numbers of its own updates, so it counted as an old copy at every start until the next one.

**Fix.** The record holds the store's last sequence number. The work of an old copy is deleted, with a warning, before that record is saved, so a start
that fails in between cannot send it twice.

**Cost.** The record has one more field, which earlier releases ignore.

**Test.** `tests/trainer/test_replaced_directory.py`.
