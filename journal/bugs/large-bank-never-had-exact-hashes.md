# A large bank never got exact hashes

**Found by** an independent tester of the SDK (a model), after [noisy frauds began to count once](noisy-fraud-counted-as-several.md).

**Symptom.** With 140,000 records and six epochs, 5 of 10 merchants with 20 similar frauds never reached the model. With 120,000, all did.

**Cause.** The evidence that draws are equal came from the class balance, which stops counting at 131,072 distinct records.

**Fix.** The frauds have their own set of at most as many hashes, whose draws are counted after it is full.

**Open.** In the first two epochs, similar frauds still count once.

**Tests.** `test_equal_draws_are_recognized_among_many_records`, and the expected failure `test_similar_frauds_count_separately_in_the_first_epoch`.

## Why similar frauds cannot be told from noisy draws in the first epoch

Loop A reads 20 distinct frauds of one merchant, with the features x + e1 to x + e20, as card tests have. Loop B oversamples one fraud x, and adds the noise e1 to e20. The trainer receives the same tensors, also through `augment_batch`.
A's row must be sent, and B's withheld. They first differ when A repeats a record bit for bit, which is the evidence that the guard waits for.

**Failed attempt.** With exact hashes from the first batch, `test_similar_frauds_count_separately_in_the_first_epoch` passes. But the loop of `test_fraud_with_noisy_features_counts_once` then fails in four of four settings
(1 and 30 columns, noise of 1% and 10%), which all pass without the change. That trades a delay for a leak.

The fix is a new argument of `augment_batch` with each record's ID, which would replace both hashes.
