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

## Results on other seeds

Commit 9750892, seeds 800 / 801 / 802, with 10% sign flippers and crashes (`benchmarks/learning_targets.py`). "0.5.0" is that release's
learning in the same simulator (5b0501a). Each release is judged by its own central model. The optimizer's defaults were fixed before
these seeds were run. One [fix of the filter](trust.md) was made afterwards, partly on `payments` seed 800. The stock models
were frozen with the inputs of format 3 and were given standardized ones later; the ablation shows that change alone.

| model | data | settings | label | central AUPRC | s to 80% | s to 90% | % at 900 s | % at end | largest fall | slow recall % | new recall % after 300 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mlp | issuers | 1200 s | 0.5.0 | 38.7 / 40.5 / 30.4 | never / never / never | never / never / never | 51.0 / 34.5 / 36.4 | 48.0 / 36.0 / 36.4 | 0.0 / 0.0 / 0.0 | 37.9 / 60.8 / 35.3 |  |
| mlp | issuers | 1200 s | 0.6.0 | 42.1 / 45.3 / 33.8 | never / never / never | never / never / never | 67.6 / 49.8 / 54.6 | 62.5 / 48.4 / 53.6 | 0.0 / 0.0 / 0.0 | 42.4 / 62.7 / 42.4 |  |
| mlp | issuers | 600 s is_synchronizing=False | 0.6.0 | 42.1 / 45.3 / 33.8 | never / never / never | never / never / never | 54.1 / 30.1 / 48.8 | 54.1 / 30.1 / 48.8 | 0.0 / 0.0 / 0.0 | 26.7 / 42.6 / 33.8 |  |
| mlp | payments | 1200 s | 0.5.0 | 51.2 / 53.6 / 52.8 | never / never / never | never / never / never | 63.9 / 56.9 / 49.9 | 63.1 / 57.8 / 49.9 | 0.0 / 0.0 / 0.0 | 65.1 / 49.2 / 29.4 |  |
| mlp | payments | 1200 s | 0.6.0 | 58.2 / 61.5 / 58.8 | never / never / never | never / never / never | 80.2 / 75.5 / 68.2 | 79.0 / 75.8 / 70.1 | 1.6 / 0.0 / 0.0 | 61.6 / 72.3 / 39.4 |  |
| mlp | payments | 600 s is_synchronizing=False | 0.6.0 | 58.2 / 61.5 / 58.8 | never / never / never | never / never / never | 73.4 / 67.9 / 58.4 | 73.4 / 67.9 / 58.4 | 0.0 / 0.0 / 0.0 | 40.2 / 49.3 / 9.5 |  |
| reference | checkouts | 900 s | 0.5.0 | 86.3 / 87.6 / 87.9 | 33 / 42 / 42 | 232 / 177 / 98 | 94.9 / 95.1 / 95.9 | 94.9 / 95.1 / 95.9 | 1.7 / 1.2 / 1.0 | 87.3 / 89.9 / 65.7 |  |
| reference | checkouts | 900 s | 0.6.0 | 86.0 / 87.3 / 88.3 | 29 / 57 / 31 | 132 / 122 / 109 | 97.4 / 98.5 / 97.3 | 97.4 / 98.5 / 97.3 | 0.1 / 0.0 / 0.1 | 87.5 / 88.7 / 66.1 |  |
| reference | clusters | 900 s | 0.5.0 | 80.7 / 80.4 / 81.5 | 98 / 101 / 98 | 240 / 275 / 272 | 97.5 / 97.1 / 97.3 | 97.5 / 97.1 / 97.3 | 6.9 / 3.9 / 7.6 | 64.1 / 87.2 / 60.4 |  |
| reference | clusters | 900 s | 0.6.0 | 80.5 / 81.1 / 80.1 | 56 / 81 / 65 | 110 / 145 / 98 | 100.6 / 97.8 / 100.8 | 100.6 / 97.8 / 100.8 | 2.1 / 0.6 / 0.6 | 64.1 / 76.0 / 62.3 |  |
| reference | issuers | bank_count=100 1500 s late_pattern_seconds=900 | 0.5.0 | 39.1 / 42.3 / 39.4 | never / never / never | never / never / never | 60.4 / 63.7 / 61.6 | 66.3 / 68.2 / 67.0 | 0.0 / 0.0 / 0.0 | 64.5 / 52.2 / 56.6 | 72.3 / 71.3 / 68.5 |
| reference | issuers | bank_count=100 1500 s late_pattern_seconds=900 | 0.6.0 | 43.6 / 42.4 / 43.7 | 675 / 564 / 642 | never / 1017 / never | 82.7 / 88.2 / 84.0 | 85.2 / 91.3 / 86.6 | 0.2 / 0.4 / 0.3 | 89.7 / 55.9 / 85.4 | 71.6 / 64.1 / 63.5 |
| reference | issuers | bank_count=300 1800 s | 0.5.0 | 44.3 / 44.0 / 43.0 | never / never / never | never / never / never | 58.7 / 67.1 / 64.7 | 64.5 / 71.9 / 71.7 | 0.0 / 0.0 / 0.0 | 50.5 / 69.6 / 68.9 |  |
| reference | issuers | bank_count=300 1800 s | 0.6.0 | 48.7 / 44.1 / 46.0 | 936 / 943 / 819 | never / never / never | 79.5 / 79.4 / 81.4 | 85.9 / 86.1 / 89.0 | 0.1 / 0.1 / 0.0 | 75.0 / 76.7 / 91.4 |  |
| reference | issuers | 3600 s | 0.5.0 | 42.2 / 43.0 / 32.2 | never / never / never | never / never / never | 64.4 / 61.0 / 67.5 | 62.7 / 62.1 / 59.7 | 0.0 / 0.0 / 0.0 | 56.1 / 77.1 / 54.5 |  |
| reference | issuers | 3600 s | 0.6.0 | 42.4 / 41.8 / 34.5 | 232 / 392 / never | never / 3261 / never | 92.0 / 87.9 / 73.4 | 86.7 / 90.9 / 71.9 | 3.1 / 0.9 / 0.0 | 84.4 / 80.9 / 50.7 |  |
| reference | issuers | 600 s is_synchronizing=False | 0.6.0 | 42.4 / 41.8 / 34.5 | never / never / never | never / never / never | 55.1 / 44.2 / 39.8 | 55.1 / 44.2 / 39.8 | 0.0 / 0.0 / 0.0 | 43.9 / 60.2 / 13.8 |  |
| reference | journeys | 900 s | 0.5.0 | 88.2 / 89.5 / 83.8 | 43 / 30 / 162 | 197 / 57 / 347 | 97.0 / 97.5 / 93.5 | 97.0 / 97.5 / 93.5 | 2.2 / 2.1 / 4.4 | 97.7 / 75.1 / 77.4 |  |
| reference | journeys | 900 s | 0.6.0 | 88.7 / 90.3 / 83.9 | 29 / 14 / 53 | 77 / 42 / 130 | 98.7 / 97.1 / 96.3 | 98.7 / 97.1 / 96.3 | 0.3 / 0.5 / 0.4 | 99.0 / 64.8 / 74.2 |  |
| reference | payments | bank_count=100 1500 s late_pattern_seconds=900 | 0.5.0 | 59.0 / 61.3 / 63.4 | never / never / never | never / never / never | 74.0 / 72.1 / 74.9 | 79.1 / 75.7 / 79.8 | 0.0 / 0.0 / 1.2 | 78.7 / 59.6 / 38.4 | 83.1 / 88.9 / 94.1 |
| reference | payments | bank_count=100 1500 s late_pattern_seconds=900 | 0.6.0 | 64.9 / 66.9 / 69.0 | 194 / 218 / 208 | 473 / 520 / 534 | 92.8 / 93.1 / 93.6 | 93.7 / 93.5 / 93.6 | 0.4 / 0.4 / 0.7 | 86.1 / 76.4 / 71.2 | 72.0 / 92.7 / 94.8 |
| reference | payments | bank_count=300 1800 s | 0.5.0 | 61.9 / 60.9 / 64.9 | 1788 / never / 1768 | never / never / never | 75.0 / 74.6 / 74.7 | 80.4 / 79.8 / 80.7 | 0.6 / 0.9 / 1.1 | 63.5 / 51.3 / 32.7 |  |
| reference | payments | bank_count=300 1800 s | 0.6.0 | 66.5 / 66.7 / 68.9 | 268 / 281 / 215 | 882 / 1008 / 636 | 90.1 / 89.3 / 92.2 | 92.8 / 91.8 / 94.7 | 0.0 / 0.1 / 0.1 | 72.4 / 66.4 / 52.9 |  |
| reference | payments | 3600 s | 0.5.0 | 53.6 / 55.2 / 54.6 | 3585 / never / never | never / never / never | 80.4 / 70.8 / 69.8 | 80.1 / 68.3 / 75.5 | 3.0 / 0.0 / 0.0 | 85.5 / 68.4 / 59.1 |  |
| reference | payments | 3600 s | 0.6.0 | 60.5 / 63.5 / 60.7 | 98 / 145 / 184 | 197 / 286 / 350 | 100.3 / 96.1 / 94.2 | 98.6 / 97.3 / 98.0 | 1.2 / 0.5 / 1.0 | 84.1 / 84.3 / 66.8 |  |
| reference | payments | 600 s is_synchronizing=False | 0.6.0 | 60.5 / 63.5 / 60.7 | never / never / never | never / never / never | 62.9 / 70.0 / 60.5 | 62.9 / 70.0 / 60.5 | 0.0 / 0.0 / 0.0 | 40.2 / 57.6 / 24.8 |  |
| reference | profiles | 900 s | 0.5.0 | 86.0 / 88.8 / 85.4 | 232 / 188 / 291 | 650 / 414 / 548 | 92.1 / 95.4 / 94.3 | 92.1 / 95.4 / 94.3 | 2.0 / 2.4 / 2.6 | 24.1 / 85.6 / 71.4 |  |
| reference | profiles | 900 s | 0.6.0 | 87.2 / 90.3 / 87.2 | 121 / 101 / 140 | 284 / 188 / 250 | 95.2 / 98.6 / 97.4 | 95.2 / 98.6 / 97.4 | 0.0 / 0.0 / 0.1 | 28.6 / 91.6 / 74.4 |  |
| reference | rules | 900 s | 0.5.0 | 89.8 / 90.6 / 90.6 | 166 / 122 / 98 | never / 652 / 350 | 89.9 / 91.2 / 93.8 | 89.9 / 91.2 / 93.8 | 2.7 / 3.2 / 2.7 | 33.8 / 45.9 / 83.5 |  |
| reference | rules | 900 s | 0.6.0 | 89.4 / 91.0 / 90.7 | 132 / 122 / 74 | 886 / 371 / 174 | 90.3 / 93.8 / 95.5 | 90.3 / 93.8 / 95.5 | 0.9 / 0.4 / 0.3 | 32.7 / 75.7 / 86.9 |  |
| reference | ulb | 900 s | 0.5.0 | 80.5 / 79.7 / 79.3 | 15 / 14 / 13 | 15 / 15 / 22 | 96.4 / 100.4 / 100.6 | 96.4 / 100.4 / 100.6 | 3.0 / 1.0 / 4.5 | 100.0 / 69.2 / 100.0 |  |
| reference | ulb | 900 s | 0.6.0 | 80.9 / 80.9 / 80.6 | 15 / 15 / 22 | 15 / 30 / 31 | 99.7 / 100.7 / 100.7 | 99.7 / 100.7 / 100.7 | 0.6 / 0.0 / 0.8 | 100.0 / 78.6 / 100.0 |  |
| residual | issuers | 1200 s | 0.5.0 | 44.7 / 46.7 / 37.1 | never / never / never | never / never / never | 47.2 / 45.6 / 38.8 | 50.0 / 48.1 / 40.7 | 0.0 / 0.0 / 0.0 | 25.7 / 60.2 / 25.3 |  |
| residual | issuers | 1200 s | 0.6.0 | 50.5 / 52.1 / 44.0 | never / never / never | never / never / never | 66.4 / 54.8 / 59.0 | 69.7 / 58.5 / 60.9 | 0.0 / 0.0 / 0.0 | 47.2 / 58.0 / 42.6 |  |
| residual | payments | 1200 s | 0.5.0 | 56.4 / 56.6 / 58.5 | never / never / never | never / never / never | 60.6 / 58.9 / 52.8 | 64.3 / 61.9 / 53.5 | 0.0 / 0.0 / 0.0 | 64.3 / 51.2 / 33.5 |  |
| residual | payments | 1200 s | 0.6.0 | 63.7 / 64.4 / 65.2 | 640 / never / never | never / never / never | 82.8 / 78.5 / 71.8 | 84.2 / 79.9 / 72.6 | 0.2 / 0.0 / 0.0 | 60.4 / 72.3 / 49.3 |  |

Under attack, a loop that never synchronizes ends far below its honest result of about 90%. The cause is not isolated.

### Published algorithms

`benchmarks/comparison_baselines.py`, with free dense transfers and no attackers, for 1,200 s (the yardstick: 600 s, untuned). The server's
settings are the best of 21 on `payments` seed 1: FedAvg by rows at rate 1, FedAdam by rows at 0.003 with momentum 0.5, and FedBuff at 0.5
(`mlp`) or 1. The clients' rate was not tuned, for Volary either.

| Model | Data | Algorithm | s to 80% | s to 90% | % at end |
|---|---|---|---|---|---|
| mlp | issuers | fedadam | never / never / never | never / never / never | 76 / 36 / 64 |
| mlp | issuers | fedavg | never / never / never | never / never / never | 73 / 35 / 62 |
| mlp | issuers | fedbuff | never / never / never | never / never / never | 51 / 37 / 43 |
| mlp | issuers | yardstick | 583 / 493 / never | never / never / never | 81 / 80 / 77 |
| mlp | payments | fedadam | 1080 / never / never | never / never / never | 82 / 73 / 74 |
| mlp | payments | fedavg | 1080 / never / never | never / never / never | 81 / 73 / 73 |
| mlp | payments | fedbuff | never / never / never | never / never / never | 58 / 55 / 50 |
| mlp | payments | yardstick | 58 / 72 / 56 | never / never / never | 86 / 90 / 88 |
| reference | issuers | yardstick | 48 / 72 / 68 | never / never / never | 89 / 88 / 82 |
| reference | payments | yardstick | 34 / 35 / 30 | never / never / never | 88 / 89 / 88 |
| residual | issuers | fedadam | never / never / never | never / never / never | 72 / 54 / 61 |
| residual | issuers | fedavg | never / never / never | never / never / never | 72 / 56 / 60 |
| residual | issuers | fedbuff | never / never / never | never / never / never | 52 / 42 / 50 |
| residual | issuers | yardstick | 187 / 219 / 272 | never / never / never | 87 / 89 / 82 |
| residual | payments | fedadam | never / never / never | never / never / never | 80 / 77 / 71 |
| residual | payments | fedavg | never / never / never | never / never / never | 78 / 76 / 70 |
| residual | payments | fedbuff | never / never / never | never / never / never | 71 / 66 / 61 |
| residual | payments | yardstick | 87 / 97 / 75 | 187 / 188 / 575 | 91 / 91 / 91 |

### Leave-one-out ablation

`--suite ablation`: the change of AUPRC in points at 150 s / 600 s, as the mean of the three seeds.

| Without | reference, `clusters` | reference, `issuers` | reference, `payments` | mlp, `issuers` | mlp, `payments` | residual, `issuers` | residual, `payments` |
|---|---|---|---|---|---|---|---|
| annealing | -0.1 / -4.3 | +1.6 / +1.6 | +0.3 / +0.3 | -0.6 / -2.0 | -0.4 / +0.4 | +0.1 / +0.8 | +0.4 / +0.4 |
| averaging | -4.1 / -4.7 | +1.2 / -2.5 | -1.3 / -2.2 | -1.3 / -3.2 | -2.7 / -4.6 | +0.4 / +0.1 | +0.8 / -0.8 |
| flattening | -2.3 / -0.8 | -3.4 / -3.5 | -2.8 / -1.8 | -2.6 / -2.0 | -3.4 / -3.0 | -3.5 / -1.7 | -4.3 / -2.3 |
| record weights | -0.0 / +0.0 | -0.9 / -2.5 | -3.4 / -3.0 | -1.1 / -2.5 | -2.5 / -5.1 | -1.7 / -1.9 | -3.4 / -3.9 |
| standardization | -1.7 / -0.8 | -3.4 / -4.8 | -18.0 / -11.2 | -4.1 / -4.6 | -8.9 / -7.5 | -8.6 / -8.3 | -14.5 / -11.5 |
| table contributors | -1.5 / -0.6 | -0.3 / +0.8 | -3.9 / -1.3 | +0.3 / -1.5 | -1.4 / -2.1 | +0.0 / +0.2 | -1.8 / -0.3 |
| drift correction | -0.2 / -1.0 | -1.2 / -1.3 | -0.9 / -1.9 |  |  |  |  |
| embedding decay | -0.5 / -1.8 | +0.2 / -2.7 | -0.8 / -3.1 |  |  |  |  |
| fraud-share rates | -0.3 / -0.1 | +0.2 / +0.8 | -1.9 / -1.4 |  |  |  |  |
| loss slope | -3.2 / -0.8 | -0.5 / +0.3 | -3.7 / -0.4 |  |  |  |  |
| margins | -3.2 / -1.1 | -1.5 / -2.2 | -8.8 / -3.6 |  |  |  |  |
| output rate | +0.4 / -0.4 | +1.5 / +2.6 | -0.2 / +0.4 |  |  |  |  |

The reference trainer's output rate does not earn its place. It is still there, because removing it on this evidence would tune on the
held-out generator; it needs new seeds.
