# Attackers shifted BatchNorm's statistics

**Found by** [a model's search for attacks](../independent-search.md#2-state-tensors).

**Symptom.** `state_shift` cost up to 15 points of balanced accuracy with AUPRC unchanged.

**Cause.** The merge omitted the f lowest and f highest values. f attackers at one end displace f honest values at the other, and
frequent attackers have a quarter of the values but a tenth of the votes.

**Fix.** Each value is clipped symmetrically to an honest magnitude, and each tensor, in those units, to the median norm. The result is
the weighted mean, limited to the honest range. With `mlp` and 36 trainers, the loss fell from 12.1 and 2.7 points (`issuers` and
`payments`, seed 1) to 1.1 and 0.6.

**What remains.** On the new seed 201, the loss was 1.4 on `payments` and 4.3 on `issuers`, where three shorter runs lost 1.7 to 4.5.
The attackers keep their share of the votes, and all push one way. That spread is too wide for a test of the loss, so
`tests/aggregation/test_open_rule_faults.py` tests the step: 4 attackers among 16 trainers shift the statistics by 0.43 of the honest
standard deviation. It is expected to fail.

**Cost.** Runs without attackers changed by 0.3 points of AUPRC in either direction.

**Test.** `test_frequent_attackers_shift_state_by_less_than_their_share_of_the_buffer` in `tests/aggregation/test_model_state.py`.
`test_extreme_values_do_not_add_weight_to_the_largest_honest_one` now expects the honest majority's value, 1, instead of 2.
