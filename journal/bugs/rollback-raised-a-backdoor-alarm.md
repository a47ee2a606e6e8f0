# A rollback to an early version raised a lasting `backdoor` alarm

**Found by** an independent tester (a model) that did a bank's work on the real programs.

**Symptom.** After a rollback from version 100 to 2, honest training raised the alarm, and `export --best` gave 0.19 against the head's 0.32. Sometimes the rollback's own version
did not become the best.

**Cause.** The trigger search allows for honest learning by the ratio of two versions' ages, and took the version number as the age. The restored model thus looked as mature as the head.
Also, a trainer probed the rollback's version with a receipt from before the rollback, and so against an undone reference.

**Fix.** The receipt lists the last rollbacks, and the age counts only a version's ancestors. A receipt that precedes the rollback selects no reference.

**Result.** No alarm, and the best version has 0.329 against the head's 0.331.

**Cost.** One optional field in the receipt. A replica of release 0.8.0 sends none, which leaves the old ages.

**Test.** `test_versions_that_a_rollback_undid_do_not_change_the_probe` and `test_version_of_a_rollback_is_not_probed_against_an_undone_reference` in `tests/evaluation/test_evaluator.py`.
