# Attackers outvote a trainer in a matrix that holds categories in its columns

**Found by** an independent tester of the rule (a model), on a real store. Release 0.6.0 bounds no table.

**Symptom.** With f > 1, a user's model passes one-hot or hashed inputs to a `Linear(9000, 8)`. Four attackers against one trainer moved an entry by 0.735, where
one trainer alone moves one by 0.383. With the matrix transposed, those figures were 0.000 and 0.077. In a simulator that was patched to treat the reference model's
table like that, `false_positives` by whole banks cost 39 and 5 points of AUPRC on two seeds. Two other settings showed no loss.

**Cause.** The [bound on rare entries](attackers-outvote-one-bank.md) covers tall tables and densely updated matrices. A wide, sparsely updated matrix is neither.

**An attempt that was undone.** Bounding tables of either orientation stops the attack. The rule cannot tell such a table from an ordinary `Linear(4096, 32)`,
which then [ended 4 to 7 points lower](sparse-updates-slow-matrices.md) with no attacker.

**Test.** `test_one_update_cancels_f_others_in_a_table_with_categories_in_columns` in `tests/aggregation/test_rare_entries.py` is expected to fail.

**Rule version 8.** Fixed: the [limit on rare entries](../rare-entry-limit.md) covers both orientations. The test is in `tests/aggregation/test_rare_entry_limit.py`.
