# Weight decay in the reference trainer

**Problem.** Nothing undid a change that no honest trainer's records contradict. Memorized frauds therefore
[accumulated](bugs/small-consortia-decline.md), and so did whatever attackers [taught about their own banks](bugs/late-false-labels.md).

## The first design

Each local step of an update shrinks the first layer's weights by 0.03% and the second's by 0.4%, times the gradient's
norm over its limit. Every honest update then pulls the same way, so a weight keeps only the size that some trainers keep asking for.
The step has no model, so it cannot do this itself. Other models get it from their own optimizer, if at all.

Final AUPRC of single simulations on the tuning seeds, all with the [bound on rare entries](bugs/attackers-outvote-one-bank.md). The
attackers are the ten largest of 100 trainers, and flip their labels after a tenth of 600 s. Without them, that run ends at about 55.

| Decay of the two layers | Attacked, `payments` seed 2 | 100 honest trainers, `issuers` seed 11, 1,500 s | 12 honest trainers, `issuers` seed 1, 2,500 s |
|---|---|---|---|
| None | 24.7 | 36.0 | 40.4 |
| 0.03%, 0.03% | 34.2 | 36.2 | 44.0 |
| 0.1%, 0.1% | 44.3 | 31.0 | |
| 0.1% of the weights that read embeddings | 25.4 | 31.8 | 42.9 |
| 0, 0.1% | 40.8 | 36.9 | 40.0 |
| 0.03%, 0.1% | 40.1 | 35.3 | 43.6 |
| 0.03%, 0.2% | 45.7 | 34.7 | 43.0 |
| **0.03%, 0.4%** | 51.7 | 33.4 | 43.1 |

The first layer's decay prevents memorization, and a larger one underfits. The second layer's resists attackers.

**Failed attempt.** A constant decay. Once most banks fit their records, their updates and thus the rule's bounds are tiny, and the decay
outweighed [the only bank with a pattern](bugs/bank-with-own-pattern.md) for ever: AUPRC 94.6 instead of 99.96.

**Other runs.** Six trainers were stable for 24,000 s (53.9, then 52.5 from the middle on). At 1M parameters they gained 0.8.

**Cost.** A [numeric pattern of one bank](bugs/weight-decay-erases-numeric-pattern.md) is not learned, which cost that bank 11 points. Up to 2.6 points with 100 honest trainers, as above. The defence against a trigger is slower on `clusters`: in the ten rounds
after the attack's start, recall on triggered fraud falls by 15 points instead of 3.

## The second design

Only the second layer (1.6% per step) and the first layer's weights that read embeddings (0.4%) decay. Both rates are multiplied by the share of the gain,
the product of the layers' norms, that is over 1,000 above version 0's. With n > 12 trainers they are also multiplied by 12 / n. The decay now limits memorization in
small consortia, and does little against attackers in large ones. A model whose training [began before release 0.7.0](bugs/upgrade-shrinks-old-weights.md), or whose origin is unknown, has none.

Single simulations on tuning seeds. The first figure is the AUPRC of the only bank of 25 with a numeric pattern, against release 0.6.0's.

| Design | That bank | Other results |
|---|---|---|
| No decay | +1.6, +2.1 | `false_positives` by the largest trainers costs up to 28 points, and their late false labels 20 to 29 |
| No decay, and rare entries bounded in all matrices, as in each row below | -0.4 to +1.3 | Those attacks cost 0 and 9 to 10. 12 trainers decline by 4 points |
| The whole first layer by 0.06%, and the second above the gain limit | -3.8, -5.0 | Among 8 banks it lost nothing, which hid the fault |
| The final design without the factor 12 / n | -1.0, -2.8 | A bank with its own category lost up to 6.6. Late false labels cost up to 6.5 |
| Only the weights that read embeddings, by 0.1% | +1.1 | A bank with its own category lost 6.9 |
| The same by 0.1% or 0.2%, times 12 / n | +0.1, +3.1 | 12 trainers decline by up to 2.6, and whole banks' false labels cost up to 5.2. Both fail a test |
| **The final design** | +1.2 | 12 trainers decline by 1.0 to 1.6, and whole banks' false labels cost 3.4 to 4.9, with three OpenBLAS kernels |

[Robustness](../docs/robustness.md#results) has seeds that were not used for these choices.
