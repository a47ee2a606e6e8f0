# `merge` added lost trainers without raising f

**Found by** an independent tester of the restore's fixes (a model), on real processes.

**Symptom.** 12 trainers joined 4 in a lost branch, and 12 others after the restore. `merge` gave 28 trainers with f = 1; adding them gives f = 2.

**Cause.** Neither branch had changed f, and the merge united the members without the rule of an addition.

**Fix.** `sign` and `merge` apply that rule to the trainers that the source of K and f lacks. If f rises, merged trainers of several banks form an enrolment. The raised value does not conflict with the one that it was derived from.

**Test.** `test_merged_additions_raise_the_byzantine_count_once` in `tests/store/test_roster_branches.py`.
