# Repeating an interrupted recovery removed a valid member

**Found by** an independent tester of the operator's tools (a model), who killed `store recover` at each of its renames and unlinks. No release had it.

**Symptom.** The lost rosters revoked a trainer and added it again, and the restored store had a conflicting roster. If the recovery was killed between
the deletions of two saved rosters, its repetition removed the trainer.

**Cause.** The recovery deleted the newest lost roster first. The repetition took the remaining ones for the whole lost history, and saved their revocation.

**Fix.** It deletes the oldest first. The last lost roster, which decides whether a revocation still applies, is then the same in every repetition.

**Cost.** Such a repetition also prints that one roster's change is unknown, and can list a change that only undid a deleted roster's. The complete list
precedes these lines, as "Reported before as lost".

**Test.** `test_recovery_can_be_repeated_after_it_deleted_some_lost_rosters` in `tests/operations/test_lost_revocations.py`.
