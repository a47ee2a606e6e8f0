# A fraud with added noise counted as several

**Found by** a review of category support (a model), and listed as a known issue with an expected failure.

**Symptom.** A loop that added noise to its features, and did not call `augment_batch` first, sent the row of a merchant with one fraud.

**Cause.** The hash of all features selected a fraud's bucket, and five buckets support a row.

**Fix.** Exact hashes need evidence: the frauds have been drawn three times each on average, with equal bits. Until then the continuous features enter the hash only as the cell of one random projection,
0.4 mean deviations wide. Noise of a tenth of each deviation reaches at most three cells, however many features there are. Distinct frauds with equal categories spread over about ten.

| Option | Verdict |
|---|---|
| Hash only the integer inputs | Not built. With the merchant as the only category, no merchant would ever have support |
| Round each feature | Not built. With 30 features, nearly every draw crosses some boundary |
| Always use the cells | Not built. Frauds with similar numbers, such as card tests, would count once even in a loop without noise |

**Open.** Stronger noise, noise on discrete features, and noisy copies that are stored and repeat. Records have no IDs.

**Cost.** A loop that draws each fraud under three times needs more frauds for a category if all their integer inputs are equal, and never sends it if their numbers are nearly equal too. Its step of 256 records takes about 0.4 ms more, on a loaded core.

**Tests.** `test_fraud_with_noisy_features_counts_once` and `test_similar_frauds_count_separately_once_their_draws_are_equal`.

**Later.** An independent tester of the clients (a model) showed 20 of 20 single frauds with batches of 8, which never set the scale. The first 16 records now set it across batches. Features with three dimensions (20 of 20) and log-normal ones (13 of 20 at a tenth of the
standard deviation) still leak. Wider cells for those would merge more distinct frauds in the first epoch. `test_noisy_fraud_counts_once_in_small_batches_and_in_sequences` and `test_noisy_fraud_with_skewed_features_counts_once` show all three.
