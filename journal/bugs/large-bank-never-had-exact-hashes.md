# A large bank never got exact hashes

**Found by** an independent tester of the SDK (a model), after [noisy frauds began to count once](noisy-fraud-counted-as-several.md).

**Symptom.** With 140,000 records and six epochs, 5 of 10 merchants with 20 similar frauds never reached the model. With 120,000, all did.

**Cause.** The evidence that draws are equal came from the class balance, which stops counting at 131,072 distinct records.

**Fix.** The frauds have their own set of at most as many hashes, whose draws are counted after it is full.

**Open.** In the first two epochs, similar frauds still count once.

**Tests.** `test_equal_draws_are_recognized_among_many_records`, and the expected failure `test_similar_frauds_count_separately_in_the_first_epoch`.
