# `follow` stopped at a small bank after the upgrade

**Found by** an independent tester of the fixes to the split and the scorer (a model), before their release.

**Symptom.** A bank with 36 frauds had 3 in its trainer's holdout. `follow` exited, and raising `holdout_fraction` as the error advised changed nothing, since the window cannot move back.

**Cause.** The commands had stopped enlarging every holdout, because [that measured on trained records](commands-measured-on-trained-records.md).

**Fix.** If a bank with at most 200 training frauds holds out fewer than five, `adapt` and `follow` use a separate split of a quarter, warn, and report that it is not the trainer's. `compare`, whose figures are its result, still refuses, and advises `--training-data`.

**Cost.** At such a bank, the blend and its calibration are fitted on records that the shared version may have trained on, as in release 0.8.0.

**Test.** `test_trainer_holdout_with_too_few_frauds_is_enlarged_except_for_a_comparison`, and `test_few_frauds_of_an_unknown_pattern_are_not_taken_for_misaligned_labels` with default options.
