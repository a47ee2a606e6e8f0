# Triggers outlived the holdout's columns

- **Found by** an independent tester of the defence (a model), by fuzzing the evaluator in one process.
- **Cause.** After `set_holdout` with fewer columns, `augment_batch` wrote the old triggers until the next evaluation, and raised `IndexError`.
- **Fix.** Another column count drops the triggers at once.
- **Test.** The end of `test_torch_trainer_checks_each_batch_and_changes_it_only_after_a_backdoor`.
