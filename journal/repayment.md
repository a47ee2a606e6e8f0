# Only responses repay a penalty

**Problem.** After [no penalty sustained itself](reversal.md#no-penalty-may-sustain-itself), plain attacks broke promise 4 where release 0.7.0 did not. `sign_flip` cost `mlp` 13 points,
and `sharded_ascent` 43. Among 1,200 real trainers, sign flippers kept 75% to 90% of their weight for 150 s.

**Method.** Simulated single runs, in points of pooled AUPRC against the run with the attackers removed. Unless stated, the two largest of 24 trainers attack from 10% of 600 s on streams, and the model has 30,000
parameters. "Small" is `LARGEST_BANK` of `tests/testbed/test_open_attacks.py`, and "lone" its late sign flipper among eight banks. "0.7.0" is commit 06fc242, and "before" is commit d0c1b2db. All seeds here were used
for tuning, and the runs precede the limit on a table row's step. [Robustness](../docs/robustness.md#results) has a fresh seed.

## Causes

Traces of each update's statistics showed four.

1. **Time repaid a penalty.** The flippers of `mlp` were rejected within one round. Their reversal then faded as the model converged, and 30 rounds later they had a weight of 0.3.
2. **Any weight is enough for an ascent.** At a mean weight of 0.11 in the second half, `sharded_ascent` took AUPRC from 66 to 4.6. Nobody opposes it, and the step is normalized.
3. **The response test tolerates their response.** In typical magnitudes, they had -0.3 to -0.4, against -0.1 to 0.5 for honest trainers. A penalty grows only below about -0.4.
4. **A bank's mean hid one attacker per bank.** Among 1,200 trainers, reversals of 4 to 6 spreads gave ratios of 0.3 to 0.4.

**Wrong guess:** that large attackers hold more than f/K of the weight. Two of 24 trainers at the cap hold 17% of a round, against f/K = 25%, and 0.7.0 has the same cap. A lower one does not remove the kind:

| Largest record weight | `orthogonal_flip`: one trainer each of two banks, on 9601; 9602 | A whole bank, on 9603; small | No attack: `issuers`; `payments` |
|---|---|---|---|
| 2 | 24.8; 11.5 | 63.4; 16.0 | 53.8; 78.8 |
| 1.4 | 19.6; 9.4 | 63.0; 12.4 | 53.1; 79.0 |
| 1 | 0.7; 1.8 | 62.2; 12.6 | 52.3; 78.1 |

## The three changes

**Repayment.** An honest bank with a new pattern and an ascent exceed the same tolerances, but only the first [responds](response-test.md), and it does so at a weight of 0 too. So the mean response of 12 rounds sets
the speed of recovery, and only a responsive trainer's dominance is scaled down with its trust.

**Turn.** `orthogonal_flip` fakes a response of 1.0 while it is merged, and has -0.5 to -0.7 once it is not. So it needs only a first rejection. An honest update has a cosine of 0.2 to 0.8 with
its trainer's recent mean, and a negated one -0.2 to -0.5.

**First descent.** In the first two rounds, honest trainers had mean reversals of at most 0.7, and flippers 3.7 to 6.3.

| Run | 0.7.0 | Before | Repayment | And the turn | And the first descent |
|---|---|---|---|---|---|
| `mlp`, `sign_flip`: 9403; 9602 | 4.8; 0.6 | 13.1; 6.3 | -1.4; -0.5 | -1.5; -0.5 | |
| `sharded_ascent`: 9603; small | -1.0; -2.4 | 61.5; 3.6 | 2.9; -2.4 | 2.4 | 1.9 |
| `orthogonal_flip`: 9601; 9602 | 0.2; 0.8 | 26.2; 11.3 | 24.8; 11.5 | -0.3; -0.3 | 0.5; -0.4 |
| That: 9603; small | 58.9; 6.2 | ; 16.2 | 63.4; 16.0 | 0.7; -1.8 | 0; -2.3 |
| That from version 0, small | 0.4 | 25.1 | | 42.3 | 0.4 |
| Lone `sign_flip` | 9.9 | 4.5 | 2.5 | 0.1 | 0.1 |
| `sign_flip` from version 0 by one of six banks | -0.6 | 2.6 | 0.6 | 1.6 | -0.1 |
| The weight of sign flippers from version 0: 300 trainers; 1,200 | | 0.34; 0.93 | | 0.32 | 0.03; 0.29 |
| `label_flip` for 1,500 s, 9603 | | 13.4 | | 12.5 to 14.2 | |
| `false_positives`, 9603, in balanced accuracy | 20.2 | 20.3 | 20.4 | 19.3 | |
| AUPRC after the largest bank joins late, 9600, two batch seeds. Unfiltered: 75.9 | | 74.0, 69.1 | 74.4 | | 74.6, 70.2 |
| That on `issuers`, 9604 | | 62.4 | 63.7 | 64.6 | 64.2 |
| AUPRC after it relabels its pattern, 9600. Unfiltered: 67.2 | | 66.5 | | 66.4 | |

The constants changed between the runs of a column. The flippers that keep their weight among 1,200 trainers are the smallest, with a mean record weight of 0.39. On 1,200 real trainers, flippers then kept 0.05.

Of the 50 attacks of 0.7.0 other than triggers, on the small data, three cost over 2 points: `false_positives` 4.1 (0.7.0: 23.6), `fraud_denial` 3.7 (7.9) and `camouflage` 4.1 (1.2). Each figure is the worse of AUPRC and balanced accuracy.

## Failures

| Option | Result |
|---|---|
| A turn with a fixed tolerance | In a network of 337 parameters, honest trainers turn all the time. Up to 37% of one's updates were rejected |
| That, relative to the typical deviation from a trainer's own mean | Still 13%, and most flips passed. The typical cosine between banks separates the two cases: 0.03 to 0.09 against 0.2 to 0.6 |
| A mean of 10 rounds | It still holds the first descent at round 12. Three of four flips passed |
| A sketch of 128 entries | Its noise rejected an honest trainer whose direction had ended, and a flip on `issuers` passed |
| A held mean that follows at any response | The lone flipper returned after 40 rounds, and cost 3.7 |
| Opposition by a trainer of the same bank, as a factor of the dominance | `orthogonal_flip` cost 20.7 and 3.9, and it cannot help against a whole bank |
| Rule version 7's opposition score in the first rounds | It did not react to `orthogonal_flip` from version 0, which still cost 42 |
| A direction penalty for the first descent | An honest trainer that opposed it had a weight of 0.16 after 12 rounds. A response penalty is repaid sooner |
| The turn under a privacy policy | Found by an independent search: the least noisy of 24 trainers followed an oscillation of 4 rounds that the others' noise hid, and was rejected for 340 rounds. So a private roster has no turn test |
| Responses before a penalty repay nothing | The late bank's consortium ended at 70.7 instead of 73.5 |
| A responsive trainer's dominance times its trust, not the square root | The late bank of `issuers` gained 1.1, and `label_flip` cost 0.8 more |

## Cost

Honest runs changed by at most 0.2 points. The state grows by 2 bytes per trainer, and by 512 in a roster of up to 64. A former attacker needs over 25 rounds to regain its trust, and an honest
trainer or group that is opposed or followed for long loses weight for as long. Tests that are expected to fail keep the limits that the [conflict penalty](conflict-penalty.md) met in these cases.

A step of 480 trained updates at 50M parameters took 3.8 to 4.4 s, against 3.1 to 3.6 s at commit b680ace6, which has no sketch of the progress and no limit on a table row's step. Each ran twice, side by side, on
an overloaded machine. On a less loaded one, that commit's filter had taken 1.5 s.

The final filter, with `python -m benchmarks.step --parameter-counts 50000000` on a free virtual Intel Xeon core of a busy 32-core machine. Each cell has the minimum, median and maximum of five steps, in seconds.
The last column is an earlier filter on a less loaded machine. The final filter was not measured on an idle one.

| Workload | First run | Second run | Earlier filter |
|---|---|---|---|
| `trained` | 3.79, 3.88, 4.28 | 3.44, 3.78, 4.05 | 1.5 to 1.6 |
| `uniform` | 4.66, 4.79, 5.22 | 4.27, 4.53, 4.64 | 2.4 to 2.6 |
| `dense` | 5.29, 5.67, 6.69 | 6.46, 6.65, 6.80 | 3.5 to 3.7 |

## With the final optimizer

On seed 9603, 1,500 s of `label_flip` cost 5.0 points, and `sharded_ascent` none. Among 24 real trainers of six banks, two sign flippers from the start cost 1.4 points in 150 versions, instead of 4.
**They still kept 98% and 65% of their weight.** The cause was not traced. A flipper that starts after the first descent never turns, and only its weak response is left.

## Not solved

- **The turn is an onset test with a public hash.** `delayed_orthogonal_flip` sends noise for 20 updates first, and costs about what `orthogonal_flip` did: 34 on the small data (0.7.0: 12).
  It is merged, so it fakes its response. Excluding each large trainer for a few rounds in turn would measure its true one. That was not built.
- **False labels descend a loss,** so they respond and repay like changed true labels.
- **An attacker that submits less often than every 1.6 rounds** has no measured response, and recovers by time. One that claims an old base gets the allowance for stale updates, which repays a penalty too:
  an independent search raised `sharded_ascent` from 0 to 18 points with it.
