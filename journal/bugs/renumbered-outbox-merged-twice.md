# A backup's outbox was merged once per restore

**Found by** an independent tester of the clients (a model). Release 0.6.0 has it too.

**Symptom.** A backup of a state directory held an unsent update. The trainer submitted from an empty directory, and the backup was then
restored twice within S versions. The work was merged twice, under two IDs.

**Cause.** Another update had taken the outbox's sequence number, so the outbox got a new number and a new random nonce. The backup could not know that ID.

**Fix.** A renumbered update keeps its nonce, so every copy of the outbox can compute its ID under each later number. The trainer asks the store for those IDs
before it renumbers, and adopts one that the store knows. S + 2 numbers suffice, since a trainer has one update per version and the outbox then is too stale.

**Rejected design.** Dropping such an outbox would lose submitted work after a single restore, which is the likelier case.

**Cost.** Up to S + 2 requests after a restore.

**Still open.** An outbox that release 0.6.0 renumbered has a random nonce, and is not recognized.

**Test.** `test_renumbered_outbox_is_merged_once_after_two_restores` in `tests/trainer/test_replaced_directory.py`, and `test_outbox_that_release_0_6_renumbered_is_merged_once`, which is expected to fail.

**Superseded** by the mechanism in [sdk-work-once.md](../sdk-work-once.md), which has its own tests.
