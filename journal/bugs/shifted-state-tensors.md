# Attackers shifted BatchNorm's statistics

**Found by** [a model's search for attacks](../independent-search.md#2-state-tensors).

**Symptom.** `state_shift` cost up to 15 points of balanced accuracy with AUPRC unchanged.

**Cause.** The merge omitted the f lowest and f highest values. f attackers at one end displace f honest values at the other, and
frequent attackers have a quarter of the values but a tenth of the votes.

**Fix.** Each value is clipped symmetrically to an honest magnitude, and each tensor, in those units, to the median norm. The result is
the weighted mean, limited to the honest range. With `mlp` and 36 trainers, the loss fell from 12.1 and 2.7 points (`issuers` and
`payments`, seed 1) to 1.1 and 0.6.

**A second cause.** The attackers kept their share of the votes, and all pushed one way: 4 among 16 trainers shifted every statistic by 0.43 of the
honest standard deviation. On seed 201 that cost up to 4.5 points.

**Its fix.** Updates shift a mean far only along a direction that they share, which then has a large variance. So the merge takes the
median along each tensor's four principal directions, and the mean in the rest. The clipping limit is now an order statistic of the magnitudes,
since one of the signed values was correlated with the mean. The same test shifts the statistics by less than 0.1.

**What remains.** In simulations of `mlp` the gain is within the noise: with 36 trainers, four runs lost 0.3 to 1.9 points of balanced accuracy
with the medians, and 0 to 2.4 without. One lost 2.5 points of AUPRC either way, and a new seed 4.0 of balanced accuracy (rule version 6: 12.5). Honest banks' statistics differ along few directions too, and
attackers can stay within that spread, or use more than four directions.

**Cost.** Runs without attackers changed by at most 0.4 points in either direction.

**Tests.** `test_frequent_attackers_shift_state_by_less_than_their_share_of_the_buffer` and
`test_f_attackers_shift_state_by_less_than_a_tenth_of_the_honest_deviation` in `tests/aggregation/test_model_state.py`.
`test_extreme_values_do_not_add_weight_to_the_largest_honest_one` now expects the honest majority's value, 1, instead of 2.
`test_f_attackers_do_not_bias_the_model_state` in `tests/aggregation/test_open_rule_faults.py` is expected to fail: along the attackers' direction, the state settles one honest deviation away.
