# The model memorized few frauds, and got worse (partly open)

**Found by** an independent tester of a bank's workflow (a model), on real processes with default settings and no attacker.

**Symptom.** With six banks of 120 to 5,000 frauds, AUPRC on later records fell from 0.311 at version 40 to 0.256 at 260. With 25 numeric columns and 200 frauds per bank, it halved.

**Cause.** The step has a fixed length, so training never stops, and the dense layers memorize each fraud by the combination of its values. Without record counts, the smallest bank's frauds weigh as much as the largest bank's.
Its training loss fell from 1.29 to 0.54, while the held-out loss stayed. The [weight decay](../weight-decay.md) spares numeric inputs, and starts at a gain that these runs reach only after the fall.

**Status.** An [L1 penalty](#the-penalty-is-the-default) removes most of the fall. Swapping was the default for a while and [was undone](#swapping-was-undone).

**Swapping.** A batch took each value from another record of the same class, with a probability that was set before each update. That compared how much score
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

## Results of swapping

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

## Costs of swapping

- The holdout now sets one number per trainer. No gradient is computed on it, and a swap takes values only from training records. The effect on its figures was not measured.
- A step took 0.28 ms at a probability of 0.05 and 0.38 at 0.5, instead of 0.24. The measurement takes 0.8 ms per update. The search for dependences takes 0.1 s with 32 columns and 1.8 s with 256, once per refresh. Both are skipped where the limit is 0.
- Recall on a conjunction of independent columns that is newer than the holdout is 70 instead of 73 to 76.

## A dependence within a rare category

A second independent tester (a model) ran four real banks of about 220 frauds. Swapping gained in 20 of 21 pairs of runs, by up to 14 points, but still erased "an unusual amount for this category" if the category had 1% of the records:
that pattern's AUPRC fell from 51, 61 and 72 to 4, 20 and 18, and a new such pattern cost up to 17 points overall. The scores of dependence were means over all records.
The search now also takes the mean within each category, and within each range of 64 sampled numbers. On the tester's first two seeds the pattern has 91 and 99, and the new one 95 and 98 (68 and 70 without swapping).
Two other cases, one run each, kept most of their gain: 35 and 19 overall, against 25 and 12 without swapping. A dependence in under about 0.15% of the records stayed unseen.

With dependent columns, little was swapped, and the model still fell by 8.4 points.

## Swapping was undone

A third independent tester (a model) ran four real banks on card data with issuer rules, such as no change of the PIN after a change of the address. Each flag is set in 3% of the records, and only frauds have both.
In 8,192 records the two would coincide 7 times, so their exclusion is no significant dependence, and swaps gave that combination to more legitimate records than there were frauds with it.
With 70 frauds per bank or a new pattern, the overall AUPRC was below release 0.8.0's in 9 of 9 runs, by 4.5 to 22.9 points. Without such rules, swapping gained 0.7 on average.

No search can prove that columns are independent, and three versions had each erased another pattern. A check on the holdout cannot help either, since a new pattern is not in it. So swapping is removed.

## An L1 penalty

A penalty creates no false record. The same measure of memorization, over all numeric columns, set its strength. The first table has single simulations of six banks of about 250 frauds, with 22 correlated columns,
on tuning seeds. In "signs", a quarter of the frauds are a mismatch of two signs. Cells are the final AUPRC, and the peak is 37 in the first column.

| Regularizer | Correlated | Signs |
|---|---|---|
| None, but for swaps in the few independent columns | 26.0 | 45.4 |
| Noise with the legitimate records' covariance | 34.8 | |
| Weight decay on both hidden layers | 37.4 | 37.7 |
| Weight decay on the first layer | 37.5 | 36.5 |
| A penalty that spares large weights | 34.7 | 52.5 |
| L1 on the weights of numeric features: per step, 1% of their initial deviation | 37.7 | 50.8 |

The L1 penalty then ran on fresh seeds. Runs with a star also swapped, in both columns.

| Run | Without | With |
|---|---|---|
| Those banks with a product of two dense directions\*; with unequal sizes\*; with 1M parameters\* | 25.2; 30.5; 26.5 | 33.8; 37.0; 37.3 |
| With independent columns; with a pattern of one bank and Adam | 24.3; 44.3 | 29.5; 49.5 |
| Real processes, six runs on the third tester's data, against its runs without swaps | 41.5, 58.6, 54.1, 51.3, 57.3, 47.4 | 43.2, 63.2, 56.2, 51.2, 55.9, 47.4 |
| 12 trainers on `payments`\*, `clusters`\* and `journeys`\*; six on the ULB data\* | 54.5, 77.0, 89.5; 81.9 | 54.7, 78.2, 89.5; 81.5 |
| 50 trainers on `payments`\* and `issuers`\* | 46.4, 25.7 | 46.8, 25.4 |
| **12 trainers on `issuers`,** three seeds and a second batch seed; the first for 2,000 s | 34.6, 27.1, 30.7, 33.5; 36.4 | **32.6, 26.4, 29.5, 31.3; 33.7** |

It removes most of the fall, but costs a small consortium on `issuers` 1 to 3 points, also in the long run. Two further seeds with swaps lost 2.0 and gained 0.2. The measure does not tell the two apart, since that model also memorizes while it still improves. Two refinements failed:

- At 0.4%, half of the fall returned, and two `issuers` runs still lost 1.9 and 0.8.
- At 2%, but only while the trainer's own held-out AUPRC is below its peak, the falls were about 1 point, and three `issuers` runs lost 1.9 to 4.6. A few frauds often show a fall by chance.

## The penalty is the default

A fall of 8 to 11 points is worse than that cost, so the penalty was merged after all. As it stood, it failed two tests: the two rare flags had an AUPRC of 48 instead of 70, and independent columns still fell by 5.4. Three changes followed first:

- A feature's penalty is multiplied by the share of records without its most common value. A rare flag identifies few frauds, and has few gradients to oppose the penalty. On two other seeds the flags then had 90 and 96, against 76 and 85 without a penalty.
- The penalty is 3% per step. On three tuning seeds, independent columns fell by 2.6, 5.2 and 1.8 at 2%, and by 1.0, 3.3 and 0.8 at 3%. `issuers` then lost 2.4, 0.9 and 1.0 at 2%, and 1.7, 2.3 and 1.2 at 3%.
- It is 0 with over 100 trainers. The smallest trainers of `standin.toml` could otherwise take their own few frauds for typical. Such consortia train bit for bit as before, and that fall was not studied again.

An independent tester of that version (a model) simulated over 30 kinds of consortia, most of which gained. But nine small banks erased the numeric patterns that only a large one had.
So more than six trainers now share the penalty of six, instead of 12, and a hidden unit whose step is shorter than the mean has less of it. Final AUPRC, where a "new" pattern is removed from the holdout on which the strength is measured:

| Penalty | The large bank's patterns: two seeds; with declared counts | New: a product of two directions; a mismatch of signs |
|---|---|---|
| None | 25.4, 29.5; 41.6, 37.2 | 41.6; 45.9 |
| Shared above 12 trainers | 22.4, 19.3; 38.3, 25.9 | 45.9; 48.4 |
| Shared above six | -, 21.3; -, 34.0 | The same |
| Also in proportion to each unit's step | 27.9, 26.2; 43.7, 35.7 | 35.3; 38.9 |
| **Also, but never above the mean step's** | 27.2, 28.8; 42.1, 35.7 | 45.5; 47.8 |

Single simulations of the final version. Earlier versions were judged on most of these seeds too.

| Run | Without | With |
|---|---|---|
| Six banks, independent columns: peak, end | 35.4, 25.2 | 36.4, 34.7 |
| Correlated columns: peak, end | 37.5, 30.3 | 40.0, 39.1 |
| Four banks, 60 weak columns: versions 41 and 205 | 55.2, 49.2 | 58.2, 53.1 |
| New: a conjunction; a mismatch of amounts; one bank's outliers | 45.7; 58.4; 43.4 | 55.5; 63.6; 52.7 |
| New, on fresh seeds: three products; a mismatch of signs | 29.7, 44.9, 39.6; 45.9 | 36.8, 48.6, 45.7; 52.1 |
| New: two rare flags, three seeds | 98.9, 88.1, 91.9 | 92.1, 91.1, 99.3 |
| Six trainers on the ULB data; 12 on `payments` | 80.9; 42.8 | 82.2; 42.5 |
| 12 trainers on `issuers`, three seeds | 34.6, 42.2, 33.9 | 34.7, 41.8, 32.4 |

On real processes, the first tester's banks had 31.6 at version 40 and 30.2 at 260, instead of 31.1 and 25.6. A second run on busy cores had 31.5 and 29.2, which exceeds that tester's limit of 2 points. The third tester's new blocked combinations ended at 62.4 overall, against 58.8 without the penalty, in one run.

**Still open.** Five seeds of the six banks with independent columns fall by 0.1 to 2.9, and the weak columns by 5.1. Without a holdout nothing changes.

**Costs.** Up to 1.5 points on `issuers` and on the large bank's patterns. A strength that falls with the held-out frauds' interaction did not remove the earlier cost on `issuers`.
The holdout sets one number per update, and the effect on its figures was not measured. With 20,000 parameters, a penalized step takes 0.13 ms instead of 0.10, the measurement 0.2 ms per update, and the features' factors 2 ms per block.

**An independent tester (a model)** ran the final version on card data of its own. In 20 pairs of real runs it changed AUPRC by -1.2 to +17, and in 115 simulated pairs by +2.2 on average; six of those lost over 1 point, at most 2.8.
Weak columns still fell by 6.4 by version 1,000. It also found that the penalty [weakens one bank's wide pattern](penalty-weakens-one-banks-pattern.md).

**Two trigger tests pass by chance.** `numeric_trigger` costs -6.3, 6.7 and 26.0 points of recall on batch seeds 0, 1 and 4, and `unseen_trigger` 10.1, 7.5, 17.7 and 2.4 on seeds 0, 1, 2 and 4.
Two expected failures now pass with their own seeds and limits. Each trigger keeps one on another batch seed.

**Tests.** `tests/fraud/test_memorization.py`, and in `tests/testbed/test_honest_runs.py`, `test_consortium_with_few_frauds_and_many_columns_does_not_get_worse_with_time`.
`test_remaining_consortia_with_few_frauds_do_not_get_worse_with_time` is expected to fail, on other data and without a holdout.
`test_combination_of_two_rare_flags_that_no_legitimate_record_has_is_learned_from_few_frauds` fails with swapping and with a penalty on rare flags. `test_mismatch_of_two_related_columns_is_learned_from_few_frauds` guards against the first version of swapping.
