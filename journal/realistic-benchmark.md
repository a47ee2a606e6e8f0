# A benchmark that behaves like payments data

## Problem
The five earlier generators have 14 patterns, fraud rates of 1% to 2.5% at every bank, and trainers within a factor of 40
in size. The defaults of 0.5.0 were fitted to them. On other data, 0.5.0 needed about 850 s instead of 136 s to hold 80%
of the central AUPRC, so those generators could not guide a redesign of the learning.

## Decision
Two generators were written and frozen before the learning changed; checksums in `tests/testbed/test_skewed_generators.py`
detect a change. `payments` is for tuning. `issuers` is held out until the defaults are fixed, and only its module's
docstring describes it.

In `payments`, 35 patterns each combine 3 of 24 tactics, and a quarter of the legitimate records show one tactic. It has
24 log-normal or Poisson columns with nulls, and 8 categorical columns with up to 200,000 values. Of a bank's fraud labels,
3% to 12% are false, and one fraud is unreported per ten labels. Fraud rates range from 0.02% to 3%. With
`mean_record_count` = 30,000 a trainer has 900 to 1,020,000 records, and 23% to 39% of the trainers have at most
10 frauds. Two patterns occur only at slow banks (2 each at 25 banks, 4 each from 48 banks on), and one only in
`generate_refreshed_trainer_data`, at 10 banks.

Test records are drawn in proportion to the banks' sizes, so that central training and the test have one distribution.
At 300 banks, 400,000 of them hold only about 20 frauds of a rare pattern; `generate_pattern_test_data` gives 2,000.

## Baselines
The simulator and the learning of 0.5.0, with default settings, no attackers, 4 trainers per bank, `mean_record_count` =
30,000 and 400,000 test rows. Runs last 3,600 s at 100 trainers and 1,800 s at 400. "Central" is `train_baseline` of 0.5.0.

"Plain MLP" is an independent central model: standardized inputs with null indicators, embeddings of width 8 for categories
in at least 1 of 10,000 rows, hidden widths 256 and 128, logistic loss, and 12,000 AdamW steps (rate 0.002 with cosine decay,
weight decay 0.2) on batches of 1,024 with up to 128 frauds, for about 10 passes over the frauds. Its last checkpoint counts.

| Data | Trainers | Seed | Plain MLP | Central | Best single bank | 0.5.0 / central at 600 s, 1,800 s | Holds 80% from | Slow-bank recall: central, 0.5.0 |
|---|---|---|---|---|---|---|---|---|
| `payments` | 100 | 0 | 0.670 | 0.528 | 0.228 | 60%, 70% | never | 0.70, 0.33 |
| `payments` | 100 | 1 | 0.696 | 0.569 | 0.291 | 73%, 81% | 3,517 s | 0.84, 0.75 |
| `payments` | 100 | 2 | 0.736 | 0.638 | 0.414 | 77%, 90% | 811 s | 0.88, 0.77 |
| `payments` | 400 | 0 | 0.676 | 0.552 | 0.170 | 65%, 79% | never | 0.72, 0.50 |
| `payments` | 1,200 | 0 | 0.676 | 0.550 | | not run | | 0.69 |
| `issuers` | 100 | 0 | 0.533 | 0.382 | 0.077 | 37%, 69% | never | 0.52, 0.44 |
| `issuers` | 100 | 1 | 0.586 | 0.457 | 0.244 | 74%, 75% | never | 0.73, 0.64 |
| `issuers` | 100 | 2 | 0.534 | 0.408 | 0.084 | 65%, 80% | 3,477 s | 0.76, 0.57 |
| `issuers` | 400 | 0 | 0.520 | 0.412 | 0.105 | 54%, 69% | never | 0.44, 0.28 |
| `issuers` | 1,200 | 0 | 0.522 | 0.425 | | not run | | 0.48 |

Recall is at a false-positive rate of 1%. At 1,200 trainers the plain MLP's slow-bank recall is 0.89 on `payments` and 0.64
on `issuers`. There, the refreshed records raise its recall of the late pattern from 0.08 to 0.77 and from 0.19 to 0.52, and
that of `train_baseline` from 0.07 to 0.57 and from 0.21 to 0.32.

## The central baseline of 0.5.0 is 10 to 15 points too low
The first guess, that it stops too early, was wrong. With 30,000 steps on batches of 1,024 and cosine decay, it loses 7 to 10
points at 100 trainers, and stays within 1.5 points at 400. On `payments` with 100 trainers and seed 0:

| Central training | AUPRC |
|---|---|
| `train_baseline`, 100,000 parameters | 0.528 |
| With 1,000,000 parameters | 0.530 |
| With the 30,000 steps | 0.434 |
| Categories in fewer than 300 rows merged into one | 0.559 |
| Those categories merged, and the 30,000 steps | 0.501 |
| Plain MLP with the reference model's hidden widths, 64 and 32 | 0.626 |
| Plain MLP | 0.670 |

Rare categories explain 3 points and the width 4. The other 7 lie in the loss, the input encoding, the embedding width or the
optimizer, which were not separated. The plain MLP was not tuned, so it is a lower bound of central training.

## Calibration
Only the strength of the patterns was varied, against the learning of 0.5.0. For `payments`, with seeds 0, 1 and 2:

| Shift per tactic, in standard deviations | Central | 0.5.0 / central at 1,800 s |
|---|---|---|
| 0.8 to 1.6 | 0.40, 0.43, 0.53 | 56%, 66%, 81% |
| 1.0 to 2.0 | 0.47, 0.53, 0.58 | 70%, 75%, 87% |
| **1.2 to 2.2** | 0.53, 0.57, 0.64 | 70%, 81%, 90% |
| 1.3 to 2.4 | 0.58, 0.60, 0.66 | 75%, 84%, 89% |

The chosen range keeps the plain MLP below 0.75. With the next, seed 2 holds 80% from 629 s, too close to the required 10
minutes. Two earlier calibrations of `issuers` were too hard, with a central AUPRC of 0.16 to 0.29.

A million records take about 3 CPU-seconds with `payments` and 3 to 4 with `issuers`, encoding included.
