# With few held-out frauds, the first version stayed the best (partly open)

**Found by** the project's [benchmark of the evaluation](../federated-evaluation.md#results).

**Symptom.** On ULB, with 33 held-out frauds at 24 banks, the best version was up to 12 points below the true best.

**Cause.** Most of these holdouts have one or two easy frauds, and an AUPRC of 1 under every version. The median change is then 0, and so is
the limit of the clipping. The figure never moved, and the first evaluated version stayed the best.

**Fix.** A version also becomes the best if the unclipped mean change is positive without its f largest contributions. That sum is at most the
honest trainers', so liars cannot cause it. They can only prevent it, which leaves the earlier rule.

Points below the true best, in honest replays. Seeds 1 to 3 were used to choose the method.

| Seed | 1 | 2 | 3 | 2431 | 2432 | 2433 | 2434 |
|---|---|---|---|---|---|---|---|
| Before | 6.9 | 6.2 | 3.0 | 0.1 | 12.3 | 3.3 | 7.5 |
| After | 0.8 | 6.2 | 0.8 | 0.0 | 0.7 | 0.7 | 2.9 |

In eight attacked ULB runs the best version was at most 2.3 points low, before and after, also with two liars who reported steady gains. With
100 trainers it changed by under a point.

**Rejected.** Preferring the later of two equal figures. Under `label_flip`, a version that had lost 17 points had the same figure as the first.

**Still open.** A gain at f holdouts or fewer equals a lie, so it does not count. One missing report on the first version can therefore decide. Under rule
version 7, these seven seeds were replayed with eight draws of the missing reports. The best version was 6.1 to 7.3 points low in 17 of the 56 replays. The [level](few-frauds-gave-a-wrong-auprc.md) is not shown. [Falls of up to 13 points](missed-and-false-alarms.md#still-open) raise no alarm.

**Cost.** The best version's figure can be equal to an earlier one's, or slightly lower. No format changes.

**Test.** `test_best_version_follows_the_few_holdouts_that_change_but_not_two_attackers` in `tests/evaluation/test_tracking.py`.
