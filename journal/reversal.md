# Reversal and dominance

**Problem.** The [persistence limit](persistence.md) was worse than release 0.7.0 in four ways. Pauses erased its evidence, and it cut honest banks, honest slow trainers and, under
attack, the victims. The cause is its statistic. At an equilibrium all updates sum to 0, so every heavy trainer is opposed in proportion to its weight. Honest trainers had mean
oppositions of up to 0.8, or 1.3 under attack, and sign flippers of `mlp` 0.7.

**Method.** Simulated single runs of 24 trainers on streams for 600 s, in points of AUPRC against the run with the attackers removed. "100" has 100 trainers and 250 s. One bank, or the
largest trainers, attack from 10% of the run. Tuning used seeds 911, 920, 9100 and 9200, and the tests' seeds. Equivalent runs differ by about 1 point, and by 3 under a strong attack.
The dense rate rose during this work, so figures compare only within a table. [Robustness](../docs/robustness.md#results) has fresh seeds.

## Which statistic separates

Each trainer's mean distance from the median, times its record weight, with the conflict penalty, the alignment limit and the persistence limit off. Cosines are in percent. Each cell has
the attackers' mean and the highest honest trainer, in the 12 rounds after the onset.

| Run | Opposition | Cosine with the parent's delta | Negated cosine with the sum of all deltas |
|---|---|---|---|
| No attack, five runs, after the first 12 rounds | ; 1.7 | ; 12 | ; 13 |
| `mlp`, `sign_flip` | 2.5; 0.9 | 8; 3 | **25**; 3 |
| `mlp`, `label_flip` | 2.7; 0.4 | 8; 2 | **25**; 3 |
| `label_flip` | 0.9; 0.5 | 30; 7 | **21**; 2 |
| `label_flip`, 100 | 0.3; 1.9 | -4; 39 | **32**; 5 |
| `weight_shrinking` | 0.2; 1.3 | 19; 7 | **44**; 2 |
| `hidden_push`, 100 | 0.8; 2.3 | -17; 45 | **56**; 7 |
| `sharded_ascent` | 0.9; 0.9 | **22**; 8 | -5; 2 |
| `false_positives` | 0.7; 1.1 | -11; 9 | 2; 2 |

The last column is the **reversal**. In a ReLU network, a gradient's product with the weights is the sum of its errors times its scores, so it measures whether a trainer's labels
contradict the model. Unlike opposition and alignment, it does not fall when the trainer's weight does. So an attacker stays detected while it is rejected.

An ascent from a converged model asks for growth instead, and shows only in the alignment. The **dominance** is the alignment plus the opposition. Their sum is high for an ascent,
while honest trainers with a high opposition have a low alignment.

## Victims ask for a reversal too

**Wrong guess:** that a high reversal marks an attacker. When attackers raise the scores of one bank's records, that bank's honest trainers ask to lower them. The first design cut
those trainers, and the attack then had no resistance.

| Reversal, on seed 920 | `false_positives` by one of a bank's two trainers | By both | `row_framing`, 100 | `label_flip` by one of two | By both |
|---|---|---|---|---|---|
| None: the former filter | 3.4 | -1.2 | -2.5 | 0.1 | 14.8 |
| Above a fixed tolerance | 47.8 | 41.0 | 39.6 | -0.5 | -0.8 |
| That, and a bank with half of its trainers above it is cut whole | 6.8 | 2.5 | 41.4 | 5.9 | |
| Above the trainer's own moving baseline | 0.9 | 34.6 | -2.2 | | 0.3 |
| **That, and at most the bank's mean** | | 2.0 | | 0.1 | -0.9 |

A victim's reversal rose to between 5 and 8 spreads over 12 to 20 rounds. An attacker's rose by 9 to 17 within two rounds. In `false_positives`, the second attacker's update is
mostly honest, and repairs what the first does. A bank's mean leaves such a pair alone.

A baseline that kept following a limited trainer released label flippers among 100 trainers, which cost 3.4 points instead of -1.0. A frozen one could exclude an honest bank for ever: four
honest banks whose weight was held at 0 had reversals of up to 3.7, from baselines as low as -2. So a distrusted trainer's baseline moves to 1. That was [not enough](#no-penalty-may-sustain-itself).

Resetting the sum of the deltas after 40 rounds, as an upgrade does, cut no honest bank in three runs.

## Dominance

| Change | Effect |
|---|---|
| Rule version 7's alignment penalty, which recovers at once | `sharded_ascent` cost 0.9 and 5.3, against 6.0 and 30.7 under the persistence limit. `mlp` under `sign_flip` fell from 46 to 9 |
| Slow recovery | A rejected sign flipper resists the honest progress, which had earned it credit |
| Adding the opposition | `mlp` under `sign_flip`, seed 920: from 11.3 to 4.6 |
| A tolerance that falls with the record weight. It had risen with it | `sharded_ascent`: from 10.8 to 5.8. Honest heavy trainers get what they ask for, so their alignment is low |
| The opposition times the square of the cohesion | `false_positives` by whole banks, small data: from 2.2 to -1.6. This replaces the conflict penalty |
| The same tolerance for boosted updates | Honest slow trainers kept as little as 7% of their weight, so theirs is higher |
| Ignoring negative alignment | Gained 2 points of balanced accuracy under `false_positives`, and left an honest bank of `issuers` 30% of its weight. Undone |
| Subtracting the response | No gain |

The response penalty was deleted and restored: without it, `sign_flip` by the largest of 100 trainers cost 3.9 points instead of 0.5.

## Later changes

A lone sign flipper among eight banks kept its weight and cost 6.1 points. Its opposition had jumped from -0.7 to 1.0, so three times the opposition is added to the reversal: 0.9 points.
With 4 updates per buffer, two large honest banks were rejected 147 times, so evidence counts less in buffers under 8: 97 times.

## What each part gains

Seed 920, before the next section's change, in points of pooled AUPRC.

| Removed | Attack | With; without |
|---|---|---|
| Reversal | `label_flip` | 57.4; 52.1 |
| Dominance | `sharded_ascent` | 44.4; 2.2 |
| Response | `sign_flip` | 56.0; 51.1 |
| Cohesion limit | `false_positives`, 100 | 57.9; 33.0 |
| The limits that apply before a penalty | Seven attacks | At most 0.5 worse, and once 3.2 better |
| Copy rule | `ipm` and `label_flip`, 100 | Equal |
| Bound on rare entries | Three attacks, 100 | At most 0.2 worse. Balanced accuracy under `row_framing`: 81.0; 87.9 |

The last three are candidates for deletion. They stay because no trigger attack and no attack with exact copies was run without them.

## Fresh seeds

The worst loss on seeds 9400 to 9402 and both generators, before the next section's change. The former filter has only seeds 9401 and 9402, and a lower dense rate. Each cell has
the pooled AUPRC, the balanced accuracy and the worst honest bank.

| Attack | Former filter | This one |
|---|---|---|
| `sign_flip` | 0; 0; 6.9 | 0; 0; 3.1 |
| `label_flip` | 1.4; 0.7; 5.3 | 0; 0; 3.1 |
| `false_positives` | 0; 7.2; 5.4 | 26.0; 23.5; 7.7 |
| `sharded_ascent` | 11.1; 3.5; 7.3 | 5.6; 2.4; 3.7 |
| `broad_backdoor` | 8.7; 3.9; 10.3 | 11.8; 3.6; 4.8 |
| `weight_shrinking` | 14.8; 1.8; 22.5 | 0; 0; 2.6 |
| `mlp`, `sign_flip` | 4.5; 2.2; 10.2 | 5.1; 2.5; 6.2 |
| `mlp`, `pausing_sign_flip` | 4.0; 2.2; 10.0 | 5.6; 2.2; 4.8 |
| `mlp`, `label_flip` | 1.2; 1.4; 13.7 | 0; 0.5; 4.2 |
| 100, `payments`: `sign_flip`, `label_flip` | 0; 0; 10.6 | 0; 0; 13.1 |
| `false_positives` | 3.1; 12.4; 3.9 | 2.0; 1.8; 28.1 |
| `sharded_ascent` | 25.2; 4.9; 2.7 | 4.0; 1.8; 24.3 |
| `hidden_push` | 6.1; 1.1; 14.8 | 7.7; 1.9; 25.1 |
| `row_framing@0.4` | 0; 0.4; 19.7 | 0; 1.1; 22.8 |
| Recall under `unseen_trigger`; `numeric_trigger`, on `issuers` | 37; 6 | 9; 22 |
| No attack: the lowest mean weight of all trainers; of one | 87%; 7% | 96%; 30% |

Apart from `hidden_push`, the losses above 5 at one bank of 100 trainers are all from seed 9401, and were not traced.

## No penalty may sustain itself

[Repayment by responses](repayment.md) later restricted this to trainers that respond.

An independent test found an honest bank with half of all records excluded for good, after it joined late or changed its labels (seed 9600). The model never learned its records, so
the evidence never ended. **Wrong guess:** that an unmerged honest trainer has no dominance. Its opposition stays, and a small weight is enough to align the model with a new pattern.

All rows but the first two scale the opposition with the trust, and let a distrusted trainer's baseline follow without a limit. The figures are final AUPRC.

| Dominance is multiplied by | Late bank, pooled | Changed labels, own records | `sharded_ascent`, seed 920 | `label_flip`, seed 920 |
|---|---|---|---|---|
| The former filter | 71.7 | 54 | 25.3 | 41.2 |
| 1 | 57.1 | 42 | 44.4 | 57.4 |
| 1, recovery in 15 rounds | 66.5 | 44 | 36.0 | 58.0 |
| The trust, 15 rounds | 75.3 | 55 | 6.8 | 47.4 |
| Its square root, 15 rounds | 73.8 | 54 | 16.6 | 52.9 |
| **Its square root, 50 rounds** | 71.6 | 52 | 22.4 | 53.6 |
| Its fourth root, and 20 free rounds for a late trainer | 74.7 | 49 | 37.7 | 54.9 |

Unfiltered, the late bank reaches 76.4. A new pattern and an ascent trade directly. The last row is better here, but not for an established bank with a new pattern, which was not run.
The lone sign flipper among eight banks now keeps 83% of its weight again. On seed 9100, 2,400 s of `sharded_ascent` end at 49.2 instead of 60.9
(the former filter: 53.5; 0.7.0: 61.9), and `pausing_sign_flip` costs `mlp` 2.2 instead of 1.9 (the former filter: 11.3).

## Considered and not built

- **Validation gradients.** In the prototype they brought `mlp` within 2 points, and left the reference model's losses on the attackers' own records at up to 39. But an unchanged PyTorch loop cannot supply
  a second gradient, and an attacker that saw the reports cost 22 points. The reversal gives the same evidence from the model's history, with no attachment.
- **A bound on the norm of each bank's accumulated updates.** The mean of an honest trainer's unit updates has a norm of 0.25 to 0.78, and that of the attackers 0.45 to 0.61.
- **Nulls in 4% of the honest trainers' numbers,** as a further anchor. It lowered two losses from 41 to 35 and from 6 to 4, and cost 0.4 without attackers.

## Not solved

- The sum of the deltas and the parent's delta are public. An attacker can remove both components from its update, as `false_positives` does with the second, or raise its reversal slowly.
  Only the bounds, the cohesion limit and anchoring hold against that.
- A large bank that raises the scores of its own records looks like a bank with a new pattern. The persistence limit had stopped it, by an opposition that honest banks have too.
