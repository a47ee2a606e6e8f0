# A late sign flipper of a small consortium kept all its weight

**Found by** an independent tester of the fixes (a model), on real processes, as a lead.

**Symptom.** One SDK trainer under Adam starts to negate its updates at version 10, with K = 4 and f = 1. Its mean weight was 1.0 in three of three runs.
While opposition still counted after the second round, it was 0.18 to 0.74. Under SGD it was 1.0 in both cases. AUPRC of single runs:

| Run | Attacker absent | With late opposition | Now |
|---|---|---|---|
| 8 banks, version 50 | 9.2 | 8.5 | 5.6 |
| 8 banks, at the end | 11.9 | 11.5 | 10.5 |
| 5 banks, at the end | 10.9 | 5.8 | 9.0 |

The final loss was within 2 points, but that at version 50 was not.

**Likely cause.** Opposition counts only in the first two rounds, because it [suspended honest banks](honest-trainer-of-a-skewed-bank-rejected.md) later on.
The response test [can miss such a trainer](sign-flippers-keep-weight.md).

In six simulations of `mlp` at 8 banks, such a trainer kept 56% to 100% of its weight. It cost 15 points in one, and up to 4.3 in the others.

**Test.** `test_late_sign_flipper_of_a_small_consortium_loses_weight` in `tests/testbed/test_open_attacks.py` is expected to fail.

**Rule version 8.** A lower tolerance in small buffers caught it, and [cost an honest consortium 4 points](../conflict-penalty.md#small-buffers). It was undone.

**Later.** The [persistence limit](../persistence.md) leaves that trainer 35% of its weight, and the test passes.
Under reversal and dominance it failed again. With the [turn](../repayment.md), that trainer keeps 20% over the whole run, which is its honest share, and costs 0.1 points.
