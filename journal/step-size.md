# Step-size control

## Problem

The largest stable gain (the step per round, in mean updates) was about 1.5 without rebasing, 3.5 with it, and 1.2 with
local Adam. Twice the stable gain destroys the model: AUPRC 69.5 at 1.5, 52.4 at 3 and 17.2 at 6. Nobody can tune this on
a live consortium, and the step has no model and no data with which to measure a loss.

Figures are AUPRC x 100 from virtual-time simulations at 100k parameters with 24 to 100 trainers, one or two seeds.

## Options

**1. Correlation of each delta with a moving average of earlier ones, per tensor.** This was the first guess, and it is
unsafe. Logistic gradients are bounded, so an unstable run is a slow limit cycle in which successive deltas correlate
*positively* (0.1 to 0.3). The controller reads that as progress and raises the gain further. Of eight settings, six ran to
or near the cap of 64 and ended between 2 and 22, against 65 for a fixed gain. The other two matched the fixed gain.

**2. A gain per tensor.** Four times the gain on the embedding table was faster early (35 against 28 after 6% of the run)
and worse at the end (58.7 against 60.0), because the table overfits. It is also the tensor with the highest correlation,
so a per-tensor controller would push exactly there. One gain serves all tensors; the contributor count in the merge
already speeds up rarely touched coordinates.

**3. Agreement that the trend does not explain.** Let *coherence* be the mean cosine between two updates of a buffer. It
is 0.4 at the start and about 0 at convergence. It is also high during an oscillation, but then it does not follow the
trend of the deltas. Coherence minus its part along the trend separates the cases, in the last third of a run:

| Run | Gain | Transient coherence | State |
|---|---|---|---|
| Rebasing | 2 | -0.005 | Calm |
| Rebasing | 4 | 0.004 to 0.010 | At the edge |
| Rebasing | 7 | 0.07 to 0.08 | Oscillating |
| No rebasing | 1.5 | -0.002 | Calm |
| No rebasing | 3 | 0.29 to 0.35 | Oscillating |

The gain falls in proportion to this. Early in a run the descent direction turns, which gives 0.03 to 0.05 without any
oscillation, so 30% of the coherence is tolerated.

**4. What raises the gain.** A constant slow rise keeps the gain at the edge of stability. AUPRC then dipped by up to 15
points from one checkpoint to the next, which breaks both "reach and hold" and the 2-point promise. Instead the gain
follows *persistence*, the share of the delta that continues the trend. It is positive in a descent and slightly negative
in noise, so the gain anneals by itself. On the second generator with 60 trainers, the final AUPRC was 69.1 to 69.8 with
annealing, 67.7 at a fixed gain of 1.5 and 65.0 at 2.5.

Chosen: 3 and 4. Both use trimmed means over the updates, not the delta alone, so f attackers who repeat or undo the last
delta cannot steer the gain: `step_runaway` and `step_collapse` cost no more than removing those trainers.

## Sensitivity

Sixteen combinations of the initial gain (2.5, 3.2), the two rates (0.05, 0.15 and 8, 20) and the tolerated share (0.1,
0.3) ended between 73.0 and 74.3 with 100 trainers and between 69.7 and 71.1 with 30. Time to an AUPRC of 62 was 123 to
151 s with 100 trainers. The defaults sit inside that range.

With local Adam the controller settles at 0.7 to 1.5 and ends at 66.9, against 62.4 with the gain held at 2 or more, and
62.7 for dense FedBuff. Adam stays about 7 points below SGD on this model at local rates from 0.002 to 0.02 and at
every gain tried, so that gap is not the controller's.

The cause is Adam's preconditioner, which each bank estimates from its own gradients. The banks' updates then cancel at a
point that is not the minimum of the pooled loss. With 30 trainers, seed 0, where SGD ends at 76.0:

| Local Adam | Final AUPRC |
|---|---|
| Defaults: rate 0.002, epsilon 1e-6, beta1 0.9 | 66.0 |
| Embedding rate times 0.15 or 5 (the first guess was overfitting) | 67.3, 65.2 |
| beta1 0.01 | 66.5 |
| Rate 0.01, epsilon 0.01 | 72.5 |
| Rate 0.03, epsilon 0.03, beta1 0.5, embedding rate 0.009 | 75.6 |

A large epsilon closes the gap by turning Adam into SGD with momentum, so it was first left out. A form without a unit
later became the default of `adam` ([local loss](local-loss.md)). With that loss, an initial gain of 2.7 instead of 3.2
gained 0.2 points mid-run on `rules` and cost 2 to 5 s of the time to target.

## Time is measured in rounds

The first design scaled the step by K / roster size. That is wrong when most of the roster is slow or offline, and when a
backlog makes a buffer larger than K. The rule measures the round length from the intervals at which trainers reappear,
counted in updates, and expresses the step and every time constant in rounds. No wall clock is involved, so a change in
the arrival rate changes nothing.

## Dips early in training

Scoring every version showed single versions 10 to 21 points below their neighbours, while the gain was near 4. They break "reach
and hold". `clusters`, 500 s, six seeds:

| Change | AUPRC at 225 s | Seconds to reach and hold 64 | Largest dip |
|---|---|---|---|
| None | 71.5 | 171 | 21 |
| Gain at most 2.7 | 73.3 | 108 | 9 |
| Oscillation rate 40 instead of 15 | 72.6 | 124 | 12 |
| Persistence rate 0.07 instead of 0.15 | 72.6 | 107 | 10 |
| At most 3 norms per update | 71.6 | 127 | 9 |
| **Persistence rate 0.09, oscillation rate 25** | 72.5 | 107 | 11 |

A cap would hurt trainers with small local steps. The slower rise costs those about 5% of their time to target.

## Recovery after an attack

On `profiles`, attackers depressed the gain from 2.5 to 1.6 before they were rejected, and it never returned during the slow descent.
Below the initial gain the rise is now multiplied by the squared ratio. That gained 0.6 points mid-run with no attacker and 0.4 to 0.9
under attack, and nothing on `clusters`. A slower fall gained as much but weakens the answer to an overshoot.

Updates became 1.7 times as large with the steeper loss, so the least gain fell from 0.7 to 0.4. With 24 trainers, `sign_flip` then
cost 0.6 points instead of 1.1. A least gain of 1.3 cost `clusters` 0.6.

## Rule version 6: a schedule replaces the controller

The controller had 11 constants, attackers could depress it, and it overshot at full size. With
[averaged versions](server-optimizer.md) the result depends little on the rate: initial rates of 1.5, 3 and 5 leave the stock MLP at
54.8, 55.2 and 55.2 after 450 s. The rate now falls from 3 towards 1.2. A loop with a very small local rate is no longer sped up.

**Wrong guess:** the median cosine of the updates with the parent's delta was to detect an overshoot. It is negative when the rate
is too high (-0.02 to -0.04), but positive in the slow oscillation of a loop that does not synchronize (0.07 to 0.09), as in a descent.

Delay is the cause of that oscillation, and can be measured directly: an update names the version that its work was last moved
onto. Reference model without `synchronize()`, seeds 1 and 2, AUPRC at 450 s and the largest fall:

| Discount | `payments` | `clusters` |
|---|---|---|
| Release 0.5.0 | 40.8, 2.5 | 76.2, 8.9 |
| None | 55.0, 8.9 | 61.1, 21.2 |
| Each update by 0.8 / age in rounds | 58.8, 4.3 | 73.9, 11.5 |
| Each update by 0.5 / age, which also discounts synchronizing trainers on slow links | 61.2, 1.4 | 78.0, 2.2 |
| Each update by 1.5 / age, and the rate by 0.5 / median age | 59.1, 2.6 | 77.5, 2.0 |
| The same with 0.35 (0.4 was chosen) | 61.5, 0.1 | 78.0, 0.2 |

Such a loop still loses slow banks' patterns: their recall is 50 against 61 on `payments`, and 3 against 34 on `rules`.

## Small consortia

`benchmarks.upgrade` lost 2 to 5 points on `clusters`, with 24 trainers whose work periods are 1, 2, 3 and 4 s. A consortium
that began on 0.6.0 lost 2.1 and 2.8, so the upgrade was not the cause.

**Wrong guess:** the filter, which suspends some of those honest trainers. Seed 45 loses as much without one rejection. The
controller of 0.5.0 lowered the rate in noise, but the schedule's final rate was tuned on 100 trainers. This table has the same
consortium in the simulator, with the mean AUPRC of the last 300 of 2,700 s for seeds 43 and 45:

| One change | `clusters` | `payments` |
|---|---|---|
| None | 83.3, 75.2 | 67.5, 52.6 |
| No outlier scores | 82.2, 75.2 | |
| No boost for slow trainers | 83.1, 75.1 | 67.9, 54.3 |
| No flattened spectra | 82.8, 77.4 | |
| An average over 12 rounds | 81.7, 74.2 | |
| Half the rate throughout, which costs `payments` 1 to 2 points at 300 s | 85.0, 77.5 | 67.8, 54.5 |
| A final rate of 0.55 | 84.6, 76.7 | 68.2, 53.6 |

On five new seeds, with `clusters`, `profiles`, the stock MLP and `sign_flip`, that final rate gained 0.1 to 2.0 points.

Multiplying the final rate by sqrt(trainers / 100), below 100 trainers, cut the benchmark's loss on seed 45 from 3.4 and 5.0 to 2.2.
Seed 43 lost 1.7, against 0.2 and 2.1. It was [tried in rule version 7 and undone](bugs/small-consortia-decline.md). It did not enter version 6, because the simulator's test of the trigger defence then fails.
That test's result depends on its batches. Over five batch seeds, recall on triggered fraud returns from 70 to 66, 33, 21, 62 and 54
today, and to 36, 48, 75, 96 and 61 with the lower rate. If the defence also always keeps the newest trigger, it returns to 57, 65,
74, 51 and 61. The test runs only the first seed.

Repeated with the released rule and `--initial-seconds 90`, seeds 43 and 45 lost 2.8 and 3.8. Each had one sample 12 or 15 points
low while the trainers still ran 0.5.0; the cause of those dips is not isolated. `payments` with seed 9103 lost 0.9.
