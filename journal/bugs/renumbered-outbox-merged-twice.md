# A backup's outbox can be merged once per restore (open)

**Found by** an independent tester of the clients (a model). Release 0.6.0 has it too.

**Symptom.** A backup of a state directory holds an unsent update. The trainer submits from an empty directory, and the backup is then
restored twice within S versions. The work is merged twice, under two IDs.

**Cause.** Another update has taken the outbox's sequence number, so the outbox gets a new number and ID. The backup does not know that ID.

**Rejected design.** Dropping such an outbox would lose submitted work after a single restore, which is the likelier case. No fix was implemented.

**Test.** `test_renumbered_outbox_is_merged_once_after_two_restores` in `tests/trainer/test_replaced_directory.py`, which is expected to fail.
