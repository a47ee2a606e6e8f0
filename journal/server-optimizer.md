# The server optimizer of rule version 6

## Problem

On the [realistic generators](realistic-benchmark.md), release 0.5.0 needed ten minutes or more to hold 80% of central AUPRC, and
often never did. The head was also a noisy iterate, several points below its neighbours at times.

Figures are AUPRC x 100 in virtual time on `payments`, with 100 honest trainers, 100k parameters and no filter, from seed 1 or the
mean of seeds 1 and 2. Differences under 1 point are noise. The first three sections used a floating-point copy of the rule and the
inputs of model format 3. Compare only within a table. No run on `issuers` informed a choice.

## Where the time goes

Dealing the same records to the trainers at random showed that neither compression nor asynchrony is the limit. Non-IID data is.

| Stock MLP with AdamW | 100 s | 450 s |
|---|---|---|
| IID, dense updates | 45.6 | 56.1 |
| IID, sparse updates | 39.9 | 53.5 |
| Banks' own data, dense updates | 33.3 | 41.9 |
| The same, with one Adam second moment shared by all (an oracle) | 36.8 | 44.7 |

A separate fault: BatchNorm's running statistics made up 95% of an update's norm, so they set every bound and cosine. They are now
merged apart from the trained tensors.

## What was kept

| One change, reference model | Without | With |
|---|---|---|
| Weights by record count, at 600 s | 45.7 | 53.1 (square root), 54.1 (linear) |
| Flattened spectra, at most 5 times, at 100 s | 22.9 | 30.5 |
| Contributor counts for the embedding table, at 450 s, standardized inputs, 300 trainers | 51.8 | 56.5 |
| Averaged versions: largest fall, and AUPRC at 450 s | 2.7, 50.2 | 0.0, 53.0 |

**The cap on record weights is 2.** Caps of 2, 4, 8 and 30 gave 51.7, 54.4, 54.1 and 52.0 in the first experiments, so it began at
4. But then the largest tenth of the trainers outweighs all other fast ones, and as attackers they cost 20 to 25 points, against 5
to 9 at a cap of 2. With standardized inputs the lower cap costs an honest run 0.6 at 270 s and nothing at 600 s. Weights by fraud
count gained the MLP up to 2 points, but would publish each bank's fraud count.

**Averaging.** Plain server momentum had failed before, and failed again: it delays the feedback. With 400 trainers and a horizon
of 3 rounds, the run ended at 15.9 when trainers worked on the version, and at 48.5 when they worked one round ahead of it. A
lookahead shorter than the horizon is Nesterov momentum. It gained under 1 point over an equal one, and was unstable with AdamW
(22 to 31, against 37 to 40). So the two are equal: training is exactly that without momentum, and the version is its moving average.

| Length of the average, `clusters` | AUPRC at 50 s | Largest fall |
|---|---|---|
| 1.5 rounds from the start | 54.7 | 0.9 |
| 8%, 15% and 25% of the rounds so far (20% was chosen) | 67.6, 67.2, 66.2 | 1.7, 0.9, 0.4 |

An average repeats each coordinate in several deltas. With a delta budget scaled as for a dense 50M model, that cost the residual
network 6.7 points (28.4 against 35.1). The average is therefore shortened by the share of the step that the budget covers, and
the cost is 0.7.

## What failed

| Design | Result |
|---|---|
| Drift correction inside `synchronize()`, for any model | AdamW: -1.7 to +1.2 in eight pairs. It needs another dense vector, and a pass over it per call. The reference trainer's own gains 1 to 2.7 and stays |
| Pull the work back to the version after every few steps, so that updates are gradients | MLP 38 against 45, with falls of 6 to 19 points |
| Reuse each trainer's last update (FedVARP), with dense updates | MLP 45.6 against 44.7, and slow banks' recall 53 against 43. The step would need every trainer's last payload |
| Whiten by Kronecker factors of the buffer's updates, instead of flattening | 44.6 against 44.7, at K times the cost |
| Whiten by the Gram matrix of the buffer | 42.4 and 38.8 against 44.7 |
| Flatten by up to 12 or 30 times | Within 1 point of 5, with larger falls |
| Clip each tensor to its median norm | 7.1: a statistic that most updates omit has a median of 0 |
| A residual decay of 0.5 or 0.99 | Within 1.5 points, in both directions |
| 64 or 96 local steps | 1 to 2 points more before 100 s; falls of 4 and 10 on `clusters` |

**Wrong guess:** that a better server optimizer would take stock AdamW loops to 95% of central. With standardized inputs the MLP
levels off at 55 to 56.6 under every variant tried (dense updates, no slow banks, uncapped weights, a shared second moment, a third
of the rate, drift correction), against 64.4 on IID data. The missing part is mostly patterns that few banks hold: recall 50 against
81. The reference trainer's margin, drift correction and SGD close most of that gap, but they belong to the loop.
