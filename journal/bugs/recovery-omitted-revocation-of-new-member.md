# `store recover` omitted the revocation of a member that was added after the backup

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a backup, one admin added a trainer and another revoked it. After the restore and a new roster, the first was told to add it again, and the second
was told nothing. It was a regression of [the list of lost changes](recovery-advised-undoing-changes.md).

**Cause.** The list compared only the common ancestor and the last lost roster. The trainer was in neither.

**Fix.** It has the revocation of every member that any lost roster added and the last one lacks, also if nobody has added that member again yet.

**Test.** `test_revocation_of_a_member_that_was_added_after_the_backup_is_listed` in `tests/operations/test_recovery.py`.
