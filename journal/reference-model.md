# The reference model and its input

## Problem
One model must train on any bank's table with no shared statistic, cheaply enough for 1,000 processes on one machine.

Unless stated, figures are AUPRC on the `clusters` generator with 8 banks, 24 trainers and 1M parameters, under plain
averaging of 8 dense updates of 32 steps, from one seed. Differences under 0.01 are noise.

## Shape
The embedding table takes 98% of the parameters, so a step of 128 records costs 0.3 ms (0.6 ms on a loaded machine).
Without categorical columns the hidden layers take all parameters, and a step costs 12 to 14 ms. Padding such a model
with embedding rows that nothing reads would have been cheap, but its size would be nominal; not built. On ULB, 30,000
parameters reach 0.80, as 1M do.

## Numeric inputs
Standardizing needs a mean and a variance, which are statistics of a bank's records. asinh alone leaves a column near
10⁹ as a constant 21 with a small spread, so the inputs are a limited asinh / 4 and the sine and cosine of asinh. A
missing value is the centre of that circle and needs no indicator. ULB with unscaled `Time` and `Amount` reaches 0.804,
against 0.705 for logistic regression. No other transform was measured. The limit is a column whose spread is tiny
relative to its magnitude, which needs agreed constants.

## Local learning rate
| Optimizer | Version 20 | Version 100 | ULB (30,000 parameters), version 100 |
|---|---|---|---|
| SGD 0.1 (first default) | 0.474 | 0.722 | 0.800 |
| SGD 0.25 | 0.616 | 0.741 | 0.796 |
| **SGD 0.4** | 0.661 | 0.761 | 0.791 |
| Adam 0.002 | 0.664 | 0.695 | 0.806 |
| Adam 0.005 | 0.675 | 0.706 | not run |

At 50M, SGD 0.4 reached 0.560 after 10 versions and SGD 0.1 reached 0.446. Adam wins centrally (0.748 after 700 steps
against 0.526 for SGD 0.1), so the baselines use it; under averaging it loses.

| Embedding rate, as a multiple of SGD 0.4 | Version 40 | Version 200 |
|---|---|---|
| 0 | 0.581 | 0.658 |
| 1 | 0.650 | 0.791 |
| 3 | 0.712 | 0.781 |
| 8 (first default) | 0.737 | 0.776 |

A faster table learns compromised merchants sooner and ends lower. The default is 4.

## The decision threshold
**Wrong guess:** that correcting for the batch's class prior puts the best threshold at 0. It does for central training
but not after averaging, probably because the few holders of a pattern stop raising its score once they fit it, while
all other banks keep lowering it.

| Balanced accuracy at threshold | 0 | -1 | -2 | -3 |
|---|---|---|---|---|
| Central, 25 banks | 94.2 | 94.2 | 93.2 | 91.1 |
| Federated, 10 banks, updates 0 to 2 versions stale | 87.5 | 90.2 | 91.8 | 92.5 |
| Its standard deviation over 20 versions | 1.3 | 1.1 | 0.7 | 0.3 |

| Option | Result |
|---|---|
| **Add 2 to every score** | Chosen: 4 points for the federation, -1 for central, no effect on training |
| Fit a private intercept to each batch, with a weak penalty | With a rule that oscillated, it cut the standard deviation from 13 to 4 points. With stable averaging it cost 0.025 to 0.045 AUPRC and 1 to 4 points. Removed |
| Report balanced accuracy at the best threshold | Rejected: it would hide an attack that shifts every score |

## Large files
A shuffle buffer is biased on a sorted file, and CSV has no random access. One pass therefore fills a reservoir per
class, and later passes replace it in the background. A pass over 40 million records took 22 s as Parquet and 79 s as
CSV. A hash of the record's index selects the holdout, so no later sample trains on it.

## Files as spreadsheets save them
Of 80 rewritten forms of one CSV file, the first reader silently gave other scores for decomposed accents, no-break
spaces and full-width letters, and refused lines of spaces. Categories are now normalized to NFKD and such lines are
skipped. A category with a full stop appended remains another category. pyarrow's parse errors quote the row, so none is
passed on.

## Format 4: standardized inputs

On the realistic generators, a plain central MLP beat the central reference model by 10 to 15 points. The first guesses were hash
collisions, width and overfitting. A table ten times as large with twice the width gained 2 points, and weight decay nothing. The
cause was the inputs t / 4, sin t and 1 - cos t, chosen because they need no shared statistic. `payments`, 300 trainers, seed 1:

| Numeric inputs | 50 s | 200 s | 450 s |
|---|---|---|---|
| Format 3, with its preconditioner | 19.3 | 29.5 | 43.4 |
| The same three, each standardized | 20.5 | 32.0 | 40.4 |
| The same three, whitened by each trainer's own records | 15.7 | 33.2 | 47.8 |
| The standard score z of t, and a flag for missing values | 36.1 | 47.8 | 56.5 |
| **Also max(abs(z) - 1, 0)** | 34.9 | 48.2 | 57.2 |

The third input gained 6 points on `clusters` and 2 on `rules` with local Adam. The inputs are scaled by 0.4; 0.8 cost 2 points.

The statistics could be shared like BatchNorm's. That would need no sample, but a mean of 10 with a deviation of 1 takes many
versions to settle through 3-bit values, and every bank would disclose its own. They are instead fixed at creation from one sample,
and rounded to two digits of the deviation. The test bed takes the first trainers' records, not the pooled data.

## The forward pass of each format

| Parameters | Embedding table | Hidden layers | Hidden layers without categorical columns |
|---|---|---|---|
| 1M | about 120,000 × 8 | 128, 64 | about 950, 950 |
| 50M | about 1,770,000 × 28 | 896, 448 | about 7,000, 7,000 |

The model's `application` metadata states its format. Let t = asinh((value - offset) / unit).

| Format | Forward pass | Why |
|---|---|---|
| 1 | The numeric inputs are t / 4 (limited to ±2), sin t and 1 - cos t | They need no statistic |
| 2 | An embedding row longer than 1 is read as if scaled to that norm | Limits what colluding banks can do with rows that only they read |
| 3 | Also, the output layer uses the absolute values of its weights | A backdoor cannot add an output unit that cancels a pattern |
| 4 | The numeric inputs are instead 0.4 times: the standard score z of t (limited to ±6, and 0 if missing), max(abs(z) - 1, 0), and 0.5 if missing | See above |

A score is the output plus 2. From format 3 on, the offset is at most -1 minus the output bias, so a record that activates no unit
scores -1 or less. Many legitimate records share that lowest score.

AUPRC is the average precision, with equal scores treated as one threshold.

## The first generators, and the baselines of release 0.5.0

Each bank has a fraud rate of 1% to 2.5% and holds 3 of 12 common patterns, in its own proportions. Two rare patterns
occur only at 2 to 4 slow banks each. Record counts per trainer are log-normal and differ up to 40-fold. In the default
generator, `clusters`, a pattern is a cluster in 4 of 15 signals plus 8 compromised merchants, among 20,000
Zipf-distributed ones. A record's pattern serves only to measure recall.

The central baseline trains the same model with the same loss and `adam` on all banks' records until AUPRC stops rising, then again at a
fifth of the learning rate. For the best single bank, a short run ranks the 48 banks with the most fraud, and the best 3
get the full procedure. Both keep the checkpoint that scores best on the test set, which favours the baselines.

| AUPRC, 1M parameters | Central | Best single bank | Plain federated averaging, without the store |
|---|---|---|---|
| Synthetic, 8 banks, seeds 0 to 2 | 0.814 to 0.819 | 0.311 to 0.378 | 0.753 to 0.793 after 100 versions |
| ULB, 24 banks | 0.784 | 0.801 | 0.807 after 20 versions |

```sh
python benchmarks/reference_model.py --seed 0
python benchmarks/split_ulb.py creditcard.parquet ulb
python benchmarks/reference_model.py --data-directory ulb --version-count 20
```

ULB is the credit card data set that Worldline and the ULB Machine Learning Group collected and labelled; it is not part
of this repository. Its last 30% of rows are the test set, on which logistic regression scores 0.705. That set holds 108
frauds, so differences under about 0.04 are within sampling error, and one bank's records are nearly enough.
