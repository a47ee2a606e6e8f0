# A successor undid a lost revocation

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** A trainer was revoked after a backup. After the restore, `create-successor` ran before `store recover`. The successor merged the revoked key's updates.

**Cause.** The command copied the restored roster, and `store recover` repairs only the predecessor.

**Fix.** Like the roster commands, it refuses to run while the store lacks a saved roster. It reads the roster only after the store has served a head, which a halted store does not.

**Limit.** Until a client presents a lost version, an admin that has not saved the lost roster cannot know of it. So `store recover` must follow every restore, as every admin.

**Test.** `test_successor_does_not_undo_a_lost_revocation` in `tests/operations/test_recovery.py`.
