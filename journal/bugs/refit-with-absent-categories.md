# A scaler's fit turns the one-hot filter off if most categories are absent

**Found by** an independent tester of the SDK's fixes (a model), against a real store.

**Symptom.** A bank had 1,000 of 2,200 shared categories. After a second fit, all 1,000 columns were sent, with 20 of 20 single frauds and no warning.

**Cause.** Half of the rare indicators must move, and the absent ones stay at 0.

**Failed attempt.** Counting only the indicators that have had a read. Batch statistics move a column in each batch that has its category, and leave the others at 0. With 100 or 1,000 normalized columns and a submit after each batch,
29 of 60 submits then reset the counts in each of 8 runs, against none. Each reset drops [the support of all tables](batch-norm-passed-for-a-new-scale.md), so the bug stays open.

**Test.** The expected failure `test_one_hot_layer_stays_guarded_after_its_scale_changes_if_most_categories_are_absent`.
