# BatchNorm passed for a scaler's fit at every submit

**Found by** an independent tester of the SDK's fixes (a model), against a real store.

**Symptom.** With `BatchNorm1d` on one-hot features and a submit after step 1, none of an `Embedding`'s 10 supported rows reached the head, nor 29 of 42 columns of the first layer. Each submit warned. Release 0.8.0 trained.

**Cause.** In one batch, a normalized one-hot column has two values, so the first submit recorded it as a rare indicator. The [check of the scale](one-hot-guard-missed-updates.md) kept that record after a reset, so every submit
reset the counts again and dropped the frauds of all tables. The columns also stayed indicators for good.

**Fix.** Rare indicators are recorded only from several batches, and a reset clears the record. An earlier indicator that has over two values since the reset is none. The case now sends 10 rows and 42 columns, without a warning.

**Cost.** A scaler that is fitted before each of two consecutive submits turns the one-hot filter off, as any second fit did before that check. `test_one_hot_layer_stays_guarded_if_its_scale_changes_before_two_consecutive_updates` shows it.

**Tests.** `test_batch_normalization_of_one_hot_columns_is_no_change_of_scale` and `test_rare_flags_that_become_continuous_reset_the_counts_once`.
