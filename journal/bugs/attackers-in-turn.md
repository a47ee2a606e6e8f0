# Attackers that took turns kept their full weight

**Found by** an independent tester of promise 4 (a model). Random attackers each submitted every fourth to eighth round, at their own phases. That cost 4 to 9 points with 80 real trainers,
and 15 to 23 at honest banks with 1,200 simulated ones. No alarm fired.

**Cause.** Rule version 8 gave a trainer four things for its schedule and its claims:

| Allowance | Rule version 9 |
|---|---|
| An update after n rounds counted n times, up to 17 at 1,200 trainers | At most 1.3 times |
| Dominance, opposition, reversal and turn were divided by a power of that boost | No division |
| An update that stated an old age got 0.9 added to its response | Nothing |
| A response that could not be measured counted as the expected one, and repaid a penalty for the whole interval | It changes no mean, and repays at most one round |

`rule8/filter/allowances.py` has all four. The other rules' bytes differ only by the seal.

**Results.** Simulated, one run each, in points of AUPRC: pooled, and on honest banks' records. Version 8's figures at 1,200 trainers are the tester's.

| Trainers, seed | Attack | Version 8 | Version 9 |
|---|---|---|---|
| 120, 23 | Shrinking every fifth round | 12.7; 10.1 | 0.4; 0.2 |
| 120, 23 | Ascent every fifth round | 25.7; 1.4 | 1.1; 0.2 |
| 120, 23 | Ascent every second round | 21.3; 0.9 | 2.5; 0.1 |
| 120, 23 | Shrinking every second round, half of the entries | 12.8; 10.8 | 2.9; 2.2 |
| 120, 23 | Shrinking every round, 30% of the entries | 6.4; 5.1 | **5.3; 4.0** |
| 1,200, 21 | Shrinking every sixth round | 17.4; 17.3 | 0.5; 0.3 |
| 1,200, 21 | Shrinking every round, 30% of the entries | | **7.5; 7.0** |
| 24, 910 | `ascent_in_turn@6` by the largest two, two batch seeds | 13.0 and 12.2 | 0.1 and 1.7 |

The rows for 120 and 1,200 trainers had a largest boost of 1. [Robustness](../../docs/robustness.md#results) has the final rule on a fresh seed.

On real processes, with the tester's three scripts (80 trainers, seed 11, one run each), the pooled loss and the mean at honest banks were 1.8 and 1.5 for shrinking (before: 6.9 and 5.6), 2.3 and 1.7 for negated updates (6.3 and 5.7),
and 3.6 and 0.9 for ascents (4.2 and 1.4). **Two of the three still broke the promise.** With the [joint bound](../joint-bound.md), an independent tester (a model) measured 0.9 and 1.1 for negated updates, and 0.3 and -0.8 for ascents, one run each.

**Why 1.3.** With a largest boost of 1, a steady trainer whose intervals alternate between two and three buffers loses a tenth of its force, and an attacker in every buffer loses none.
The trigger backdoor below then cost 14.7 points on average, against 11.7.

**Cost.** Slow banks count for less. Without attackers and with a largest boost of 1, the pooled AUPRC fell by 0.2 to 0.3 points, and the slow banks' own by 2.2 at 120 trainers.
The honest side also has less force against attackers that are in every buffer. Four tests that passed now exceed their limits, and are expected failures at those limits. Their losses by batch seed, the first being the test's:

| Test, limit | Version 8 | Version 9 |
|---|---|---|
| `sign_flip` by the ten largest of 100, 2 | 1.0, 1.2, 1.0, 0.3, 1.8, -0.1, 1.8 | 2.7, 1.2, 1.8, 1.3, 1.8, 1.8, 1.8 |
| `orthogonal_flip` by the two largest of 24, 2 | -1.8, -1.3, -0.7, -1.9, 8.8 | 6.3, 16.6, -1.2, -1.5, 18.4 |
| Unseen trigger, 10 of recall | 6.4, 10.1, 13.8, 12.9 | 13.4, 10.6, 12.1, 10.5 |
| Numeric trigger, 10 of recall | 9.8, -9.6, 2.5, 11.9 | 18.8, 16.3, 2.5, 9.0 |

Three of the four passed by their seeds, but all except the unseen trigger are worse on average. In the orthogonal flip both versions reject the attackers within three rounds. The turn test's mean then follows them,
their evidence ends, and their responses are near the value at which a penalty is neither repaid nor raised. Once they have a third of their weight back, they respond strongly and regain the rest.
Restoring the allowances for age and response did not help in four runs. Restoring the boost with its divisions did, and that is the larger bug. Two expected failures now pass, also by their seeds.

On the manual's 24-trainer matrix, the pooled losses are about equal, and `false_positives` costs 2.2 points of balanced accuracy instead of 7.9. The worst honest bank loses more:
3 to 6 points on `issuers` and 2.5 to 4.9 with `mlp`, against at most 2.4. Each cell is one run.

**Still open.** The response test does not see a trainer that is slower than 1.6 rounds, and cohesion sees only one buffer. Such a trainer now pays for that with its force.
A diluted push in every round needs no schedule at all: honest updates spend their norm in the few directions in which banks differ, so a tenth of the trainers outweighs them in any other.
The [joint bound](../joint-bound.md) now limits that in weight matrices.

**Tests.** `test_allowances.py`, `test_turn_attacks.py` and `ascent_in_turn@6` in `test_open_attacks.py`.
