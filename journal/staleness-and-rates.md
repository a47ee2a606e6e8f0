# Staleness, submission rates and norm bounds

## Problem

The design clipped every update to the median norm and discounted stale ones. Both hit the same trainers: slow banks are
stale, and their unlearned patterns give large updates. Recall on patterns that only they hold was 13%, against 71% for
central training. Meanwhile attackers, who need not train, are in every buffer: 10% of the trainers send 25% of the updates.

## Staleness and slow trainers

Exploratory simulation, 24 trainers, fixed gain, no rebasing, one seed. AUPRC x 100 and recall in %.

| Factor on an update | Clip at | AUPRC | Slow banks' recall |
|---|---|---|---|
| sqrt((1 + median staleness) / (1 + staleness)), at most 1 (the design) | Median | 60.0 | 13 |
| None | Median | 61.5 | 19 |
| None | 2 medians | 63.4 | 27 |
| The inverse of the design's | 2 medians | 65.2 | 41 |

The discount only lost accuracy: a slow trainer's update is rare, which already discounts it. With rebasing the declared
base is also far older than the model that the update was really computed on. So the default rule ignores the base version,
which removes any gain from lying about it. S still bounds staleness.

Slow trainers are boosted by the square root of the rounds since their last update, which the rule observes and no trainer
can claim. In the final rule (seeds 4 and 5) the boost raises slow banks' recall from 25 to 40 with 100 trainers and from
52 to 62 with 30, and final AUPRC by 0.8 and 0.6. A linear boost gained another 0 to 2 points of recall and was noisier.
The recall is still far below central training (61 and 71). With 4 slow banks among 300 it is 4 to 7 after 28 rounds.

## A norm budget per round

A loose clip helps slow banks, but hands attackers the same factor in every buffer. What distinguishes them is norm *per
unit of time*, so each trainer has a token bucket. An attacker in every buffer then has the influence of one ordinary
trainer, 10% in all instead of 25%, and a slow bank can spend four medians at once.

| 100 trainers, f/K = 25%, seeds 4 and 5 | Clip at 4 medians | Token bucket |
|---|---|---|
| Backdoor: change in target recall | -53 | Within 4 |
| Backdoor: change in final AUPRC | -2.8 | 0.0 |
| Sign flip: change in mid-run AUPRC | -2.1 | -0.6 |
| No attack: final AUPRC | 74.4 | 74.6 |

Credit per round of 1.25, 1.0 and 0.8 medians lost 18, 12 to 14 and 11 points of recall to the sharded backdoor, and kept
96.1%, 96.0 to 97.4% and 98.2% of the honest weight on the ULB data. The default is 0.9. The median honest update is
therefore scaled by 0.9, which the gain absorbs, so recorded weights leave the bounds out.

A first version gave new trainers one median of initial credit. Attackers then had 2.25 medians in the first buffer, when
the descent is steepest. It is now 0.

## Shape bounds

Per tensor, the bound is the (f+1)-th largest share of an update's norm. Margins of 1.5, 1.0 and 0.7 on that bound lost
12, 9 and 9 points of recall to the sharded backdoor, and ended at 72.9, 72.9 and 72.6 with 30 honest trainers. There is
no margin. The minimum of 5% exists because a tensor that f or fewer updates touch would otherwise never change.

## Rule version 2: what the bounds cost slow banks

Once the [local loss](local-loss.md) let slow banks' patterns be learned, the bounds showed a cost: on `rules`, mid-run
recall was 15 to 21 points below `unfiltered`. Means of seeds 0 to 3, each row on top of the one before:

| Change | Slow banks' recall on `rules`, mid-run / final |
|---|---|
| Version 1 | 52 / 69 |
| Spend up to 10 norms instead of 4 | 64 / 74 |
| A first update earns credit from version 0; an update below its credit gets slack on the shape bounds | 66 / 77 |
| `unfiltered` | 72 / 77 |

A boost with exponent 0.75, up to 5, gained another 4 to 6 points of final recall, but then the credit binds again and
attackers have more reason to pause. Two unfiltered runs that differ only in their batches are up to 8 points apart on
this measure.

On ULB most trainers fit their four frauds exactly, so the median norm collapsed and slow holders were clipped up to
100-fold. Following 0.8 times the upper quartile gained 0.4 of AUPRC, but f large updates then made the bound the largest
honest norm. The norm that 3/8 of the buffer exceed keeps about half of the gain.

**Wrong guess:** that a per-trainer budget bounds the harm. Attackers that pause together spend 100 norms in one buffer,
and erased a pattern at full weight; at the old cap of 4 they did so too ([attacks](adaptive-attacks.md)). Norm above 1.5 now
comes from a pool of 0.2 per update, which costs slow banks about 1.5 points of recall. A pool of 0.15 above 1.2 took
another point off the worst burst and 3 off that recall.
