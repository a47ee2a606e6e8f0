# The server rate, and the delay of an update

## Problem

The [schedule](gap-to-central.md) followed the record counts that the roster declares, and a roster declares none by default. It then counted as tiny, and
`issuers` ended at 84% of central instead of 94%. Every schedule also ended at a rate of 0.1, which is the only rate that a chain of years has.
With 1,200 trainers, 80% came 2.0 times sooner than under release 0.7.0, and the target is 3.

Figures are single runs of the simulator on tuning seeds: 931 with 24 trainers for 600 s, and 930 with 100 or 1,200. Differences under 1% of central are noise.
The source of `issuers` was read, and its seeds 930 and 931 were tuned on. *Length* is the number of rounds after which the dense rate is halfway down.

| `issuers`, 24 trainers, share of central | Record weights | Equal weights |
|---|---|---|
| Length 15 | 71.5% | 69.8% |
| Length 1,000 | 83.0% | 81.3% |

So the schedule is most of the loss. With 100 trainers, equal weights cost 2.4% at 900 s.

## Rejected: a rate that follows the updates

**Wrong guess:** that the agreement of successive steps is high while a high rate helps, and falls at the noise floor. The step's cosine with the iterate's distance from its average
needs no new state. Its mean for the first layer in rounds 50 to 100:

| Data | Length 15 | Length 1,000 | The better length |
|---|---|---|---|
| `issuers` stream | 0.05 | -0.04 | 1,000, by 11% |
| Six banks with 20,000 records a trainer, `payments` | 0.11 | -0.01 | 15, by 1.1 points |

Memorization is the most consistent direction there is, so any such controller raises the rate most where it harms. On streams, the best rate has a negative cosine. A median over the updates,
which attackers could not steer, would also ignore a pattern that three banks have. No controller was built.

The trainers' gradients do not help either. Their norm is constant from round 6 on, since it is mostly what other banks cancel. So updates of at most 2 or 4 times the mean step, instead of 8, were only a lower rate:
72.5% and 80.0% on `issuers`, against 82.5%.

## Rejected: one high rate for all

A length of 100 and a final rate of 1, with updates 1.3 times as long and the discount below, failed ten attack and honest tests on small data under the filter of that time.
`label_flip` by the largest trainers cost 18 points, and a consortium of tiny banks fell by 1.6.

## Chosen

A roster without counts has 10 million records per trainer, and the final rate is the length over 150, up to 1. The errors are unequal: large data that counts as small loses 10%, and the reverse costs little.

| Data | Length 15, final rate 0.1 | Length 120, final rate 0.8 |
|---|---|---|
| Six banks with 30,000 records a trainer, `issuers`: AUPRC at 1,500 s (largest fall) | 31.6 (0.2) | 33.4 (0.2) |
| Six banks with 20,000, `payments` | 52.3 (0.9) | 51.1 (**2.1**) |
| 20 trainers on `clusters`, 900 s; the second with length 1,000 | 74.1 (0.5) | 71.4 (**2.8**) |
| Recall on a pattern that three of 12 banks label in round 200 or later, after 600 s | 15 | 28 |

A low rate only postpones the fall: on `clusters`, length 15 has fallen by 2.3 after 4,000 s. The fall there is not memorization, since ten times the records fall by 3.4.
After an hour on streams, a final rate of 1 instead of 0.1 gave 94.2% against 93.8% on `payments`, and 90.9% against 89.9% on `issuers`, with falls of at most 0.2.
An average of 40 rounds instead of 12 gained nothing.

Two rosters keep a low rate. Under a privacy policy, the noise accumulates with the final rate. An upgraded roster has the shortest schedule until it requires certificates: with real processes,
trainers of release 0.7.0 lowered AUPRC from 36.6 to 30.8 within a minute at a rate of about 2.

## Steps on superseded versions

An update was the mean of all its steps, so half of it answered a version that was already replaced. The trainer now limits the weight of those steps when a new version arrives.
Seconds to hold 80% of central:

| Weight of the earlier steps | 24 trainers: `payments`, `issuers` | 100 trainers: `payments`, `issuers` | 1,200 trainers |
|---|---|---|---|
| Full | 144, 496 | 102, 201 | over 150 |
| Times 0.3 or 0.2 | 157 (from 147) | | about 130 |
| At most 128 records | 152, 523 | 78, 188 | |
| None | | 83 | |
| **At most 12,000 records of all trainers** | 142, 499 | 80 | |

Few trainers need the records, and many do not, so the limit is on the consortium's sum. At 1,200 trainers, discounting the table too gave 104 s instead of 114 s, both with updates 1.4 times as long.
The gain needs a short delay elsewhere. With 100 trainers, steps of 3 s and transfers of 1.5 s, the rule's age factor sets the rate, and AUPRC at 250 s was 64.6 against 64.9.

**A higher rate was again not shipped.** With the discount, an initial rate of 3.5 gave 109 s at 1,200 trainers and 72 s at 100, but lost 1% at 200 s and left slow trainers less weight. A rate of 5 was slower than 2.5 at 100 trainers.
1,200 real trainers with 896 hidden units already oscillated by 3.8 points at 2.5.

## Rejected: noise in the batches

| Change | `payments` stream | `issuers` stream | Six small banks: AUPRC | `clusters`: AUPRC | New pattern's recall |
|---|---|---|---|---|---|
| Nulls in 5% of the numbers | +0.6% | **-3.0%** | +1.8 to +2.9 | -1.5 | -5 to +4 |
| Nulls in 10% or 15% | +0.3% | **-5.8%** | +3.2 | | |
| Normal noise of 0.4 deviations | | | +2.4 | -3.9 | |
| 15% of the categories hidden | +0.3% | **-2.0%** | +2.6 | -0.1 | 0 |
| 30% of them | | | | | +8 |
| 30% or 60%, in columns with at most 10 values | +0.4% | **-2.4%** | | | -4, +11 |

Each helps small `payments` data and costs `issuers`, whose frauds are conjunctions of several numbers. Against attacks, the nulls had [gained 15 points](anchoring.md#not-solved) on seed 920.
With the present filter, they lower the loss under `sharded_ascent` from 10.7 to 8.1, and `label_flip` costs nothing either way.
A strength that falls with the trainer's number of frauds is the next thing to try against the fall on small data.

## PyTorch loops

`mlp` with 24 trainers has 79.2% of central on `payments` seed 931. No constant of the step changes that:

| Change | Share |
|---|---|
| Length 1,000, as in all rows below | 79.6% |
| A rate of 6; three times the local rate | 76.3%; 79.2% |
| The table's rate constant at 2.5; at 10 | 80.1%; 80.2% |
| The vectors' rate times 0.3; times 4 | 79.1%; 77.3% |
| No flattening; up to 30 times | 78.5%; 79.2% |
| No filter; twice the buffer; Adam without momentum | 79.9%; 79.7%; 80.1% |
| Eight times the batch; also with flattening up to 30 times and a buffer of 18 | 82.3%; 82.9% |

The objective is not the limit: one optimizer on the federation's weights and balanced classes reaches 96% with as many records. A synchronous prototype with 150 steps of 1,024 records per bank separates the rest:

| Each bank sends | Flattening up to 5 times | Up to 30 times |
|---|---|---|
| Its gradient | 84.0% | 91.6% |
| Its gradient over its own second moments, as Adam does | 79.1% | 86.5% |

So each bank's own Adam costs 5%, which the step cannot undo, and the rest is conditioning, which flattening repairs only when the mean has no delay. The SDK would have to send gradients instead of the optimizer's steps. That is not built.

The final rule (b31e3810) on the untuned seed 9945, with 24 trainers for 900 s and `learning_rate=0.003`. The seeds differ, so the rows do not measure a gain.

| Model | Record counts | Central | Holds 80% | Share after 300 s | After 900 s | Before the last changes of the rule |
|---|---|---|---|---|---|---|
| `mlp` | No | 72.4 | Never | 69.3% | 76.4% | 67.4% on seed 9452 |
| `mlp` | Yes | 72.4 | Never | 72.6% | 78.6% | 72.8% on seed 9452, 88.2% on seed 940 |
| `residual` | Yes | 74.4 | 677 s | 69.9% | 81.9% | 86.6% on seed 940 |

With 100 trainers and no record counts, `mlp` on seed 9946 had 69.7% of central (76.5) after 600 s and **70.6% after 1,800 s**, with a largest fall of 1.0 points. An earlier rule had reached 81.1% on seed 9450.
Whether the seed or the rule causes that difference was not measured. `gru` was not repeated.

## Untuned seeds

100 trainers without record counts for 1,800 s, one run each: seconds to hold 80%, and the final share of central. All columns have the same filter.

| Data, seed | Neither change | The schedule | The schedule and the discount |
|---|---|---|---|
| `issuers`, 9450 | 543, 85.2% | 312, 91.0% | 301, 91.5% |
| `issuers`, 9451 | 972, 83.0% | | 402, 89.5% |
| `payments`, 9450 | 102, 94.3% | | 94, 96.0% |
| `payments`, 9451 | 142, 93.2% | | 110, 94.7% |

| 1,200 trainers with record counts and 10% sign flippers: seconds to hold 80% | Release 0.7.0 | Without the discount | With it |
|---|---|---|---|
| Seed 9450 | 245 | 126 | 110 |
| Seed 9451 | 384 | 158 | 142 |

The schedule raised `mlp` on seed 9452 from 64.4% to 67.4%. Its 88% on seed 940 was a favourable case.

On real processes, four PyTorch trainers reach a recall of 0.821 instead of 0.794 after 20 versions, and two rolling upgrades lost at most 1.4 points.
The discount's gain in time, and the narrower model's learning at 50M parameters, were not measured on real processes.
