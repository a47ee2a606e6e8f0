# False labels that start after the first rounds keep their weight (partly open)

**Found by** the project's simulations of the rule.

**Symptom.** Whole banks, or the largest trainers, that flip their labels from a tenth of the run cost up to 53 points of AUPRC, and
up to 50 under rule version 6, whose more eager alignment score [suspended honest trainers](honest-trainers-suspended.md).
Most of the loss is on the attackers' own banks' records. `broad_backdoor`, `fraud_denial` and `hidden_flip` pass for the same reason,
and cost up to 12 points. Hiding one pattern that few trainers hold costs its recall.

**Cause.** These attackers descend a loss, so their response is an honest one. After the first rounds honest updates no longer agree,
so opposition is no evidence. On features that only their banks have, nobody pushes back, and the update looks like that of an honest
bank with a new fraud pattern.

**Failed attempts.** Three forms of opposition after the first two rounds gave equal results on `issuers` and `profiles`: none, the
shortfall from the typical agreement, and that only against the parent's delta. The attackers kept over 90% of their weight.
[Earlier attempts](../trust.md#tried-and-dropped) that caught them also took most of an honest bank's weight.

A faster alignment penalty, and a discount of an aligned update at once, changed six runs by under 1.5 points. The harm is done within four
rounds, and no later rejection undoes it. The attackers' updates are unusually alike in the second layer, but so are those of honest trainers with few frauds.

**Fix.** The attackers keep their weight, but gain little by it. They need the table rows that identify their banks, which they now
[move like one trainer](attackers-outvote-one-bank.md), like the rare entries of the dense layers.
[Robustness](../../docs/robustness.md#results) compares the result with release 0.6.0.

**What remains.** The largest trainers still cost up to 16 points, attackers of `mlp` 6, and whole banks 5. Late `hidden_flip` by whole banks cost 2 points in one run, and 6 if they read the buffer. A strong [weight decay](../weight-decay.md) had reduced the
first to 9 points of AUPRC and the last to 2.4, but it [erased an honest bank's pattern](weight-decay-erases-numeric-pattern.md).

**Tests.** `test_attack_on_the_records_of_few_banks_is_bounded` in `tests/testbed/test_open_attacks.py`. The cases with the largest trainers, whole banks and AdamW
that require 2 points are expected to fail. So is `test_f_attackers_do_not_bias_the_trained_parameters` in
`tests/aggregation/test_open_rule_faults.py`, where a steady bias keeps its full weight and shifts the model by 15 times the limit.

**Rule version 8.** The [conflict penalty](../conflict-penalty.md) fixes the cases with the largest trainers and whole banks among 100 trainers. Those among 24 trainers under AdamW remain. Flippers that do no harm keep about three quarters of their weight, so `test_label_flippers_lose_half_of_their_weight` is expected to fail.
