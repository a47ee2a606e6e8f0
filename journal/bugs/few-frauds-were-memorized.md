# The model memorized few frauds, and got worse (partly fixed)

**Found by** an independent tester of a bank's workflow (a model), on real processes with default settings and no attacker.

**Symptom.** With six banks of 120 to 5,000 frauds, AUPRC on later records fell from 0.311 at version 40 to 0.256 at 260. With 25 numeric columns and 200 frauds per bank, it halved.

**Cause.** The step has a fixed length, so training never stops, and the dense layers memorize each fraud by the combination of its values. Without record counts, the smallest bank's frauds weigh as much as the largest bank's.
Its training loss fell from 1.29 to 0.54, while the held-out loss stayed. The [weight decay](../weight-decay.md) spares numeric inputs, and starts at a gain that these runs reach only after the fall.

**Fix.** A batch takes each value from another record of the same class, with a probability that [`swapping.py`](../../src/volary/fraud/training/swapping.py) sets before each update. It compares how much score
trained and held-out frauds lose when pairs exchange half of their values. The share of that loss which only the trained frauds have is memorization.

## What was tried

Final AUPRC of single simulations on tuning seeds. "Unequal" and "wide" are the tester's two data sets, at version 268; "wide" is at version 118 where marked. The others have 12 or 24 trainers and 3,000 to 4,000 frauds.
`issuers` was used for tuning, and its source was read, so it is not held out for this change.

| Regularizer | Unequal | Wide | `issuers` | `payments` | `clusters` |
|---|---|---|---|---|---|
| None: peak, end | 29.7, 27.6 | 32.3, 21.3 (118) | 40.8, 40.8 | 55.4, 55.1 | 76.9, 74.7 |
| Weight decay of 0.003 on both hidden layers | | | 37.9 | | |
| Dropout of 0.3 | 28.6 | 24.1 (118) | 41.1 | 54.3 | |
| Dropout of 0.6 | 14.9 | 18.8 (118) | 39.0 | | |
| An adversarial step in the inputs | 23.4 | 23.7 (118) | 37.9 | | |
| Swaps of 0.3 with one partner | 31.1 | 30.3 (118) | 38.5 | 54.2 | 70.2 |
| Swaps of 0.4, only among frauds | 29.1 | 28.8 (118) | 30.0 | 50.1 | |
| Swaps of 0.5 with the nearest fraud | | 23.7 (118) | 36.1 | | |
| Measured swaps of up to 0.5, one partner | 31.3 | 29.2 | 41.2 | 56.3 | 75.8 |
| Measured swaps of up to 0.8, a partner per value | 31.6 | 32.6 | 39.1 | 56.6 | 75.7 |
| Up to 0.7, limited at 1,000 frauds | 30.4 | 30.3 | 40.6 | | |
| Up to 0.7, limited at 2,000 frauds | 31.2 | 31.7 | 42.1 | | |

The final limit is 1,500. An earlier weight decay whose strength came from the fraud count removed both falls, but took 100 trainers on `issuers` from 93% to 37% of the central model.

**Wrong guess:** that the gap between held-out and training loss can set a weight decay. `issuers` improves for 900 versions with a larger gap than that at which "unequal" falls. And with 7 to 16 held-out frauds, the gap's
sampling error is as large as the gap. The exchange has no such error for an additive model.

**Why the limit by the fraud count.** A pattern that is newer than the holdout looks memorized. With a limit that fell only with the root of the trainer's own count, recall on a new pattern of three banks fell from 73 to 76 to 61, and 100 trainers on `issuers` lost 3 points.
With the limits of the last two rows, that recall is 74 and 66.

## The first version erased true patterns

An independent tester of the fix (a model) found that it took AUPRC from 0.57 to 0.12 where fraud is a mismatch of two columns that agree in legitimate records, as with an amount and the card's usual amount.
Swaps put that mismatch into far more legitimate records than there are frauds. The holdout did not show it, since an exchange between two frauds creates the mismatch too. The tables above are of that version.
The `numeric_trigger` test also exceeded its limit with it, at 27 points instead of 19, although eight batch seeds averaged 14 against 13.

Now only a column that shows no dependence on any other, in either class, is swapped. Of the 29 and 32 columns of `issuers` and `payments`, up to 7 are. Swapping only numeric columns left falls of 1.9 in "unequal" and 3.3 in "wide".
With the categories they are 1.3 and 2.4.

## Results

| Run, one each | Without swaps | First version | Final |
|---|---|---|---|
| Real processes, the first tester's script: versions 40 and 260 | 31.1, 25.6 | 31.8, 30.7 | 31.1, 30.1 |
| Real processes, 25 numeric columns, fresh seed: the peak and version 260 | | 32.4, 31.9 | 31.5, 31.2 |
| Real processes, a mismatch of an amount | 75.2 | 38.6 | 78.2 |
| Real processes, a mismatch of signs: throughout; only newer than the holdout. The final runs have 90 versions, the others 120 | 57.0; 50.7 | 11.7; 8.2 | 61.1; 61.1 |
| Simulated on fresh seeds from here on. 100 trainers on `payments`: final AUPRC; time to 45 | 57.0; 36 s | 57.1; 35 s | 57.1; 36 s |
| 100 trainers on `issuers`: final AUPRC; that after a sixth of the run | 29.9; 26.9 | 30.2; 26.8 | 30.0; 26.7 |
| 12 trainers on `payments` | 49.0 | 49.9 | 48.6 |
| 12 trainers on `issuers` | 39.1 | 42.0 | 39.3 |
| 12 trainers on `journeys`, which no tuning run used | 85.1 | 84.3 | 85.2 |

The `numeric_trigger` test is within its limit again. An expected failure with `unseen_trigger` now passes, which is chance.

## Costs

- The holdout now sets one number per trainer. No gradient is computed on it, and a swap takes values only from training records. The effect on its figures was not measured.
- A step took 0.28 ms at a probability of 0.05 and 0.38 at 0.5, instead of 0.24. The measurement takes 0.8 ms per update. The search for dependences takes 0.1 s with 32 columns and 1.8 s with 256, once per refresh. Both are skipped where the limit is 0.
- Recall on a conjunction of independent columns that is newer than the holdout is 70 instead of 73 to 76.

## A dependence within a rare category

A second independent tester (a model) ran four real banks of about 220 frauds. Swapping gained in 20 of 21 pairs of runs, by up to 14 points, but still erased "an unusual amount for this category" if the category had 1% of the records:
that pattern's AUPRC fell from 51, 61 and 72 to 4, 20 and 18, and a new such pattern cost up to 17 points overall. The scores of dependence were means over all records.
The search now also takes the mean within each category, and within each range of 64 sampled numbers. On the tester's first two seeds the pattern has 91 and 99, and the new one 95 and 98 (68 and 70 without swapping).
Two other cases, one run each, kept most of their gain: 35 and 19 overall, against 25 and 12 without swapping. A dependence in under about 0.15% of the records stays unseen, and is an expected failure. No tester has tried this version.

## Still open

**If most columns depend on each other, as they probably do in real data, little is swapped, and the model still falls:** by 8.4 points in the test below. Swapping dependent columns as groups would not help where they form one group.
A trainer with under two held-out frauds, under 1,000 legitimate records, over 256 columns or a privacy policy swaps nothing, nor does a loop of your own. The limit is 0 from about 100,000 frauds in all, and near it for `standin.toml`,
whose fall of 2.8 points was not measured again. Simulated trainers have a holdout only with `is_evaluating`, so the other simulations do not swap.

**Tests.** `tests/fraud/test_swapping.py`. In `tests/testbed/test_honest_runs.py`, `test_consortium_with_few_frauds_*` fall by 0.7 points, and by 8.9 without a holdout and 8.4 with related columns, which are expected failures.
`test_mismatch_of_two_related_columns_is_learned_from_few_frauds` has a recall of 1.0, and 0.11 if every column is swapped.
