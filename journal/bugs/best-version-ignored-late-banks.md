# The best version ignored banks that joined late

**Found by** an independent tester (a model) that did a bank's work on the real programs.

**Symptom.** Three large banks joined four small ones. They reported, but never had a pair, so a version from before their arrival stayed the best: 0.20 on later records,
against 0.50 for the head. The `regression` alarm lasted, and advised a rollback to it.

**Cause.** A newcomer never holds an older best version, and the store asked for downloads only when half of the reporters lacked it, whatever their size. Even with pairs,
the mean without outliers dropped and clipped the three large gains, and kept the alarm.

**Fix.** `evaluation/downloads.py` selects trainers by the weight that their pairs would have, once the best version has stayed for eight evaluations. A fall of a clipped mean
is no regression if the gains of more than f trainers make up for it. The same rule serves a trainer that has lost its state directory.

**Result.** The alarm ended five evaluations after the newcomers' first report, and the best version had 0.498 against the head's 0.501.

**Cost.** A newcomer downloads the model a second time if the best version is older than its start and stays. No comparison with that version is possible without it.

**Test.** `test_large_banks_that_join_late_replace_the_best_version` and `test_store_asks_only_the_trainer_without_a_pair` in `tests/evaluation/test_present_banks.py`.
