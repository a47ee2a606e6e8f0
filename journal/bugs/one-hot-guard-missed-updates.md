# One-hot columns leaked in a first update, after a scaler's fit and from other ranks

**Found by** an independent tester of the clients (a model), against a real store.

| Symptom, without a warning | Cause | Fix |
|---|---|---|
| After a restart, an update of one batch of 64 showed 18 of 20 single frauds, from Adam's momentum | No category is under 1% of at most 100 records | Until then, indicators with under five reads are omitted |
| After a scaler was fitted again, all 1,000 columns were sent | Each column then had four values | If most rare indicators differ from their baseline in the whole last batch, the counts start again, and those columns stay indicators. Partial support is cleared, since every fraud has a new hash |
| With two ranks, 9 of 20 single frauds were sent | A standardized column that is constant on rank 0 passed for a bias | With several ranks, a constant between -1 and 0 is an indicator |

**Open.** A fit before the first submit, [before two consecutive ones](batch-norm-passed-for-a-new-scale.md), or [while most categories are absent](refit-with-absent-categories.md).

**Tests.** `test_update_after_too_few_records_for_a_rare_category_omits_the_columns_with_few_reads`, `test_one_hot_layer_stays_guarded_after_its_scale_changes` and `test_standardized_column_that_only_another_rank_has_is_omitted`.
