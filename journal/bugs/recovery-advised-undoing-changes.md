# `store recover` advised an admin to undo another admin's changes

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A restore lost one admin's revocation, and another admin then changed the roster. The first was told to repeat its revocation, but also to add
the member that the other had revoked, to revoke the one that it had added, and to set the old parameters.

**Cause.** The list compared the lost roster with the current one, not with their common ancestor.

**Fix.** It lists the changes from the ancestor to the lost roster, without those that the current roster has, and each parameter as its option.

**Test.** `test_only_the_lost_changes_of_a_conflicting_roster_are_listed` in `tests/operations/test_recovery.py`.
