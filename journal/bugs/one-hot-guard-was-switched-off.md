# The one-hot guard was switched off by a restart, a validation or many records

**Found by** an independent tester of the SDK (a model).

**Symptom.** Updates showed 16 to 20 of 20 merchants with one fraud, without a warning, in three cases: saved work was submitted before the first batch; a model with input dropout was validated without `no_grad`; a standardized column first appeared after 65,536 records.

**Cause.** A layer that changed before its first call counted as unobservable. Evaluation mode gave a column a third value. Only every 16th call was counted after that many records, and a constant column counts as a bias.

**Fix.** A layer is unobservable once it has had a gradient without a call. Calls in training mode replace the others. Every call is counted, so a long run keeps the cost per step of its first records.

**Open.** A parametrized layer, and columns with two of standardization, dropout and concatenation with a trained output. Accepting any two values in such an output was not built: a hidden unit that one record activates has two as well, so dense layers would lose columns silently.

**Tests.** `test_saved_work_before_the_first_batch_leaves_a_one_hot_layer_guarded`, `test_validation_with_gradients_leaves_a_one_hot_layer_with_dropout_guarded` and `test_standardized_column_that_appears_late_is_an_indicator`.
Some of the open cases were [fixed later](unobserved-one-hot-layers.md). `test_one_hot_linear_layer_with_two_transformations_is_guarded` is an expected failure.
