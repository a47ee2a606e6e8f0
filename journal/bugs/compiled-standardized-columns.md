# A compiled layer sends standardized columns that appear late

**Found by** an independent tester of the SDK's fixes (a model), against a real store.

**Symptom.** 363 of 1,108 columns were sent, with 8 of 20 single frauds and no warning. Without the compiler, 18 and none.

**Cause.** Only about 1,000 records of a [compiled layer](unobserved-one-hot-layers.md) are repeated. A standardized column that they lack is a constant other than 0, which passes for a bias.

**Open.** Not built: taking a constant between -1 and 0 for an absent category, as with several ranks. A real constant input of that size would then never train, in a model that trains today.
The fix is to count the columns of later batches too, at the cost of uncompiled calls in every submit.

**Test.** The expected failure `test_standardized_column_that_appears_late_is_omitted_from_a_compiled_layer`.
