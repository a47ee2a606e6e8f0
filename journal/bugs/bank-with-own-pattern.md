# The only bank with a fraud pattern was suspended (partly open)

**Found by** the lead developer (a model), on real processes.

**Symptom.** Among nine honest banks, one has frauds that only a category of its own reveals. Its two trainers were rejected from their
third or fourth update on, and balanced accuracy stayed at 94.5. The rule `unfiltered` reached 100.

**Cause.** Until the category is learned, that bank's frauds look legitimate, so it opposes the others on the shared weights. That
[ended in a suspension](honest-trainer-of-a-skewed-bank-rejected.md), which kept the category from being learned.

**Fix.** Opposition counts only in the first two rounds. In a simulation of the same data, the bank keeps 85% to 93% of its weight, not 3% to 46%.

**What remains.** The pattern is learned slowly. AUPRC is 94.7 after 40 rounds and 99.95 after 90, when balanced accuracy at the default
threshold is still 94.2. The other banks fit their records at once, so their updates, and thus the bounds, are tiny. The
[bound on rare entries](attackers-outvote-one-bank.md) slows it further: without that, a run with no penalties reached 100 in 40 rounds.
Entries five times as fast also did, but at 2.5 times the speed, `false_positives` already cost 19 to 26 points again. A bank of f trainers that
raises its own category looks the same whether its labels are true or false. A trainer that submits three opposed updates in the first two
rounds is still suspended.

The bound on the dense matrices slows it too. At one of 25 banks on `issuers`, AUPRC after 1,800 s was 19.8 and still rising, against 26.0 without that bound and 22.4 under release 0.6.0.
That run had no weight decay. On two seeds that were not used for tuning, the final code reached 22.5 and 21.3, and release 0.6.0 32.7 and 31.9. No longer run was made.

**Tests.** `test_honest_trainer_regains_its_weight_within_ten_rounds` in `tests/aggregation/test_open_rule_faults.py` is expected to fail. In `tests/testbed/test_honest_runs.py`, `test_only_bank_with_a_pattern_keeps_its_weight`, and
`test_pattern_of_one_bank_is_learned_in_40_rounds`, which is expected to fail.

**Rule version 8.** Opposition in the first rounds no longer suspends for 50 rounds, and the pattern is learned. The [alignment limit](../conflict-penalty.md#alignment) leaves that bank 58% of its weight, so `test_only_bank_with_a_pattern_keeps_its_weight` is expected to fail.
It passes since [updates shrink with their gradients](../local-update.md#vanishing-gradients).
