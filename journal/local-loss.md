# The local loss and optimizer

## Problem

With a plain logistic loss the federation reached 90% of central AUPRC on `rules`, and local Adam 85% on `clusters`. Runs
on `rules` differed by two points with the moment at which a rare pattern was learned, which is the whole allowance of
promise 4. Most misses under attack were therefore slow and noisy convergence, not a failure of the filter.

Figures are AUPRC x 100, mid-run / final, from the simulator's defaults with no attacker, as means of seeds 0 to 2. They
were taken with a C copy of the local step, which is 2 to 3 times as fast and is not in the repository.

## Each change by itself

| Change | `clusters` | `rules` | Slow banks' final recall | Seconds to 62 |
|---|---|---|---|---|
| None: rate 0.8, clip 2 | 76.6 / 77.9 | 80.3 / 81.5 | 48, 29 | 117, 167 |
| Margin on frauds of 1, 2, 3 | 77.1, 77.4, 77.5 / 78.7 at 3 | 80.3, 81.4, 81.3 / 81.6 | 54, 29 | 89, 147 |
| Hide 30% of all categories | 77.4 / 78.5 | 81.0 / 83.1 | 44, 58 | 170, 155 |
| Hide a category of count n with probability 3 / (n + 2) | 77.2 / 78.9 | 81.0 / 83.4 | 44, 54 | 183, 155 |
| Embedding rate times 1 instead of 4 | 77.2 / 78.6 | 80.6 / 83.0 | 44, 46 | 196, 216 |
| Weight decay 0.0003; on embedding rows 0.003 | 76.7; 77.2 final | 80.7; 77.0 final | Lower | Slower |
| Half of each batch fraud | 77.0 / 78.2 | 79.0 / 80.0 | 48, 34 | 145, 196 |
| A margin per record that grows while the version misses it | 76.6 / 77.9 | 81.0 / 81.3 | 52, 29 | 105, 162 |
| The same, and draw those records more often | 76.3 / 77.6 | 77.6 / 79.3 | 53, 27 | 105, 192 |

Two causes showed. A trainer sees each of its 350 frauds about 180 times, and the model memorizes them by device or
merchant; the loss then vanishes before the pattern is learned. And the holders of a pattern stop pushing once they fit it,
while every other bank keeps pushing it down. Hiding rare categories treats the first, and a margin the second. Anything
keyed on single records chases the frauds that look legitimate.

## Together

Probability 1 / n keeps the speed that the stronger variants lose, because a compromised merchant occurs about five times.

| Margin | Rate, clip | `clusters` | `rules` | Seconds to 62 |
|---|---|---|---|---|
| 3 | 0.8, 2 | 78.4 / 79.5 | 81.3 / 83.3 | 105, 147 |
| 3 | 1.4, 2 | 78.9 / 79.9 | **2.1 / 16.4** | 105, never |
| 6 | 0.8, 2 | 78.8 / 79.8 | 82.5 / 83.8 | 93, 126 |
| 6 | 0.8, 1 | 78.4 / 79.5 | 83.2 / 84.1 | 93, 73 |
| 6 | 0.5, 2 | 78.1 / 79.4 | 83.0 / 84.2 | 105, 85 |
| 6 | 1.6, 0.25 | 77.2 / 78.7 | 81.1 / 80.7 | 113, 150 |
| 10 | 0.5, 2 | 78.4 / 79.6 | 83.0 / 84.2 | 93, 85 |

A margin of 6 at rate 0.6 and clip 1.5 was chosen here, and is what the other journal entries of rule version 2 used. The longest step, rate times clip, matters most on `rules`: of 64
first-layer units, 45 stay alive at 0.9, 35 at 1.5 and 11 at 3. A low clip is no cure, because it also removes the larger
gradients of the banks that have something to teach.

## Uncentred inputs

Centring the numeric inputs in the first layer's step cost 3 points mid-run on `rules` and 1 on `clusters`, and was dropped.
**That was the wrong conclusion.** The first run on `profiles`, held out until then, converged so slowly that removing 4
honest trainers cost 2.9 points, and a rate of 1 or a clip of 3 cost over 10. The squared norm of the mean input is 5 on
`clusters`, 33 on `rules` and 60 on `profiles`, against at most 2 for the variance in any direction. Seeds 0 and 1:

| First layer's step | Rate | `clusters` | `rules` | `profiles` | Seconds to 62 on `profiles` |
|---|---|---|---|---|---|
| Plain (three seeds for the first two) | 0.6 | 78.7 / 79.4 | 82.9 / 84.3 | 59.5 / 68.5 | 796 |
| Plain, clip 1 | 0.6 | | | 61.1 / 71.0 | 777 |
| Inactive units pass 5% of the gradient | 0.6 | | | 57.9 / 67.5 | 906 |
| Centred, the bias cancels the mean (likewise) | 0.6 | 77.5 / 78.8 | 79.7 / 81.7 | 71.0 / 76.2 | 302 |
| Mean direction damped to a squared norm of 1 | 0.6 | 77.2 / 78.3 | 80.3 / 82.6 | 72.0 / 76.0 | 266 |
| The same to 8 | 0.6 | 78.6 / 79.3 | 82.0 / 84.1 | 69.6 / 74.3 | 270 |
| The same to 4 | 1 | 78.7 / 79.1 | 82.9 / 84.5 | 72.5 / 76.0 | 222 |
| Also in the second layer | 1 | 78.6 / 79.1 | 82.2 / 83.8 | 70.6 / 74.5 | 219 |
| **To 4, embedding rate times 2.5** | 1 | 78.9 / 79.5 | 82.7 / 84.4 | 73.2 / 76.3 | 222 |

Some step along the mean is useful, probably because it sets the units' thresholds. Damping it to a fixed size gives every
table the same stable range: a rate of 1.6 still works on `rules` and `profiles`, and 2.4 fails on `profiles`. Central
training on `profiles` rose from 73.9 to 82.2. Since `profiles` was now a tuning set, `journeys` was written as the held-out one.

## Narrow columns and embedding rows

Release 0.3.0 ended 4 to 5 points below central. With the records shuffled among trainers, `rules` and `journeys` gained 3.5 to 4
points and `profiles` 1: the first two are limited by heterogeneity, the third by conditioning. Making slow banks fast gave 0.3 to
1.3. Twice the batch was worse, so gradient noise is not the limit. Means of seeds 400 and 401, each change by itself:

| Change | `clusters` | `rules` | `profiles` | `journeys` |
|---|---|---|---|---|
| None | 79.2 / 79.6 | 83.6 / 86.1 | 73.2 / 77.1 | 79.2 / 80.5 |
| Whiten with the pooled covariance of the inputs | 79.0 / 79.6 | 83.4 / 86.2 | 77.5 / 80.2 | 80.4 / 81.5 |
| With each trainer's own, of legitimate records | 78.8 / 79.3 | 82.9 / 85.8 | 76.1 / 78.5 | 78.3 / 79.9 |
| **A higher rate on the linear inputs** (6 here) | 78.7 / 79.3 | 83.4 / 85.6 | 76.9 / 79.6 | 79.1 / 80.2 |
| **A row's plain summed gradient,** rate 1, instead of 2.5 / sqrt(reads) | 79.3 / 79.9 | 84.7 / 87.1 | 75.3 / 78.3 | 79.8 / 81.1 |
| Noise on the frauds' inputs, and more hidden categories | 79.2 / 79.8 | 83.7 / 86.0 | 73.7 / 78.3 | 79.6 / 80.7 |

A preconditioner helps only as far as all banks share it. The pooled one is best, but no statistic leaves a bank, so the choice is a
nearly constant factor. It is 3: at 4, label flippers among 40 trainers were too noisy to resemble each other. The summed gradient
slows rare merchants, and with them the time to target on `clusters` (151 s against 110), so its rate starts at 3.5 and falls to 0.6
with the passes over the frauds. Input noise was dropped: on a column of flags it would itself mark a record as fraud.

Averaging the last 10 versions gained 0.3, and needs a second model at every reader. Weighting by fraud rate or record count,
sampling hard negatives, weight decay and per-layer rates gained under 0.3 or lost.

An attack in the first two rounds can leave a fifth of the first layer inactive, which costs `profiles` 4 points mid-run. Raising the
bias of units that a batch never activates cured that and cost `clusters` 6 points, because the detectors of other banks' patterns
are inactive too. Doing so only in the first 5 updates cost the other sets 0.3. Neither was kept.

## The decision threshold

On `rules`, `score_shift` and `label_flip` moved balanced accuracy by 2 to 3 points with AUPRC intact. Raising all scores by
2 showed why: balanced accuracy fell from 95 to 50. Frauds that look legitimate, 6% of them, hold ordinary scores at about
-0.8, just under the threshold; at 14% every record would be flagged. This was so before the margin too.

| Option | Balanced accuracy, `clusters` / `rules` | Worst of the two attacks on `rules` |
|---|---|---|
| Margin of 6 on frauds | 92.7 / 94.5 | -2.0 |
| 8 on frauds, -2 on legitimate records | 94.4 / 53.6 | |
| **5 on frauds, 1 on legitimate records** | 91.8 / 95.4 | -0.6 |
| 8 and -1, and 5 more on an eighth of the legitimate records | 91.8 / 95.3 | -0.4 |

The chosen shift costs 0.3 to 0.7 of mid-run AUPRC on `rules`. Lowering the score's offset would be free, but would move
the scores of stored models.

## Adam

Each bank divides by its own second moments. A bank that lacks a pattern has small but steady gradients against it, and
Adam scales them up to full steps. Blending the second moments with their mean removes that, and unlike a fixed epsilon it
has no unit. Seeds 0 and 1, with the margin and hidden categories:

| Share of the mean | Rate | `clusters` | `rules` |
|---|---|---|---|
| 0 (plain Adam) | 0.002 | 63.6 / 67.5 | 64.6 / 73.2 |
| 0.5 | 0.007 | 71.7 / 73.8 | 75.6 / 79.8 |
| 0.9 | 0.013 | 76.1 / 77.6 | 76.5 / 80.6 |
| **0.97** | 0.01 | 77.2 / 78.8 | 78.0 / 81.6 |
| 0, with an epsilon of 0.01 | 0.01 | 71.6 / 73.0 | 76.3 / 79.7 |

At 0.97 little adaptivity is left: it damps the largest coordinates and normalizes the rest together. The bias of plain
Adam is not solved, only avoided, so the robustness matrix keeps a row for it.

**Unexpected:** the blend also improved central training, from 78.1 to 80.6 on `clusters` and from 86.4 to 87.4 on `rules`
(seeds 0 to 3, share 0.9). The baselines use it, so every target that is a share of central AUPRC became harder.

## A slope that grows with the error

The logistic loss has a constant slope on a record that is far on the wrong side. Such records add to the norm of an update, which
sets the [attackers' budget](backdoor.md#what-sets-the-attackers-budget), and add nothing to the curvature that resists them. The slope
now grows by 0.4 per log odds of error, for both classes, in place of the factor 1 + 3p on legitimate records.

AUPRC against release 0.4.0, mid-run / final at 750 s, seeds 600 and 601, with non-negative output weights:

| Loss | `clusters` | `rules` | `profiles` | Typical norm on `clusters` |
|---|---|---|---|---|
| 1 + 3p | +1.3 / +0.9 | +1.4 / +0.3 | +1.8 / +0.2 | 5.4 |
| Growing slope | +1.5 / +1.0 | +2.2 / +1.0 | +3.1 / +0.6 | 4.5 |

A growth of 0.9 instead of 0.3 cost `rules` 6 points, and a gradient clip of 2 instead of 1.2 cost 1.6. The output weights limit the
step: at twice the learning rate, `rules` ended at 76.2, and at 82.3 once their rate was 0.15 of the others'. That cost `profiles` 0.9,
so the factor is 0.25.

Adam's rate of 0.017 instead of 0.01 gained 0.1 to 0.8 on three generators and cost ULB 0.3; 0.03 cost ULB 1.7. The default is 0.015.

## The current recipe

| Local training | Why |
|---|---|
| A quarter of each batch is fraud | Local fraud rates differ |
| The logistic loss asks for a margin of 7.5 log odds between the classes | A pattern's few holders must keep raising its score while all other banks lower it |
| The loss's slope grows with the error, up to 5.4 times. A fraud counts 0.4 times | Banks resist a shift of the scores more for the same norm, so a backdoor moves them less |
| A category that occurs n times in the sample is hidden with probability 1/n | The model would memorize records. A category that occurs once never changes its embedding row |
| With repeated passes over the frauds, the embedding rate falls to 2%. A category keeps 1.5 times its share of frauds, not counting the first | The same. The other rows' steps are also noise that would widen the rule's bound for attackers |
| The output weights have a quarter of the learning rate | They would limit the rate of all other layers |
| Before format 4, the first layer's step is damped along the mean input, and up to 3 times as large for narrow columns | Inputs are neither centred nor scaled. One learning rate then suits most tables |
| 90% of the trainer's mean step is withheld until the update ends | Gradients are then taken nearer to the global model, so non-IID banks converge nearer to the pooled minimum |
| After 32 steps of an update, the embeddings stop and the layers are pulled back | Longer local work would fit one bank. More steps therefore help only early in training |
| Gradients are clipped, and a step changes only the embedding rows that it read | Updates stay bounded and sparse |
