# The gap to the central model

## Problem

After 30 minutes the reference model had 86% to 88% of central on `issuers`, and `mlp` with AdamW 78%. The target is 95%.

Figures are from the product's simulator on [streams](stream-benchmark.md): one run each, without attackers, as shares of central. Differences under 1% are noise.
Seeds 930 and 931 of `payments` and `issuers` were tuned on, so `issuers` is no longer a held-out generator.

## The reference model

24 trainers, `issuers` seed 931, 600 s, 1.28 steps a second:

| One change | Share |
|---|---|
| None | 72.6% |
| No filter; dense updates | 73.7%; 73.7% |
| No weight decay; four times the flattening | 72.6%; 71.7% |
| The table's norm times 3; times a third | 70.3%; 70.8% |
| Record weights that are linear and uncapped | 59.5% |
| Records dealt to the trainers at random | 82.7% |
| 6 steps a second | 79.7% |
| The rate is halfway down after 60 rounds instead of 15; after 200 | 79.7%; 81.2% |
| The same two, with the table's rate unchanged | 78.9%; 81.5% |
| 6 steps a second, 100 rounds, and a [local path](local-update.md#more-work) of 12 steps | 90.3% |

**The rate fell too soon, and only that of the dense tensors matters.** The schedule had been shortened against attacks of whole banks, which act
through the table. So tables keep it. With 100 trainers, `issuers` seed 930 at 1,800 s rose from 90.9% to 94.7% with 100 rounds, and to 95.8% with 300.
A largest record weight of 4 instead of 2 gave 94.6%. In these runs the mean of the banks' own AUPRCs is 104% to 107% of central's: what remains is the largest
bank, which has a third of the test records and 8% of the weight.

**A long schedule harms small data.** With 100 rounds for all, six banks with 20,000 records per trainer fell by 1.6 points instead of 0.6. The filter also rejected up to 18% of an honest
AdamW trainer's updates, and two attack tests failed. So the length follows the records that the roster declares. A roster that declared none kept the short schedule, which was [changed later](server-rate.md).

Without anchoring, the longer schedule makes `sharded_ascent` by one large bank worse: 3 and 6 AUPRC points on seeds 9100 and 9102, against 16 and 22.
`false_positives` ended at 28 against 30, and `broad_backdoor` at 51 against 45.

## PyTorch loops

`mlp`, 24 trainers, `payments` seed 931, 450 s, 3 steps a second of 256 records, AdamW at 0.003:

| Change | Share |
|---|---|
| None | 86.1% |
| **Records dealt to the trainers at random** | **95.1%** |
| AdamW at 0.001 | 83.4% |
| The short schedule; four times the flattening | 85.7%; 85.6% |
| An offset for the bank's fraud rate | 85.2% |
| The offset, and frozen BatchNorm | 87.4% |
| Those two, and margins like the reference model's | 86.8% |
| Those two, and dense updates; and [sampled entries](submit-interval.md#entries-against-rounds) | 82.5%; 82.8% |
| Those two, and the reference model's update in place of AdamW: four settings | 82.7% to 89.3% |

The cause is that the banks differ: with equal data, the unchanged loop meets the target. It is not the sparse format, the server's schedule or the fraud rates.
**Wrong guess:** that the reference model's update would carry over, which reaches about 95% on this data. Its best setting gained 3 points, needed three changes to the user's loop,
and left slow banks 78% of their weight. It is not shipped, and the target is missed. Why the same update does less for this network is not known.

With 1.28 steps a second, a rate of 0.01 instead of 0.001 raised the share at 600 s from 73.0% to 79.4%: an update's length sets the step's, so a loop with few steps needs a higher rate.

## Untuned seeds

[Performance](../docs/performance.md#simulated-learning) has seeds 940 and 941 with the shipped defaults. They are within 0.6% of central of earlier runs with a variant, which this section describes. The reference model's runs had two plain first updates, which were then [dropped](local-update.md#the-first-updates).
Seed 941 and the PyTorch runs had an initial rate of 3, which was dropped too, and seed 941 an earlier form of anchoring. On the tuning seed, the plain updates cost 1.7 points after a minute, and a rate of 4 changed the time to 80% by 1 s.

With 1,200 trainers and 10% sign flippers, 80% took 128 s against 259 s for release 0.7.0 (119 s with the rate of 3), so the factor of about 2 has not improved. With 100 trainers, thirteen variations of the rates, norms, averaging,
flattening and margins gave 80 to 105 s against 82 s: the first 16 rounds cannot be shortened by a constant. Only shorter rounds would help, and the store limits those to 125 updates a second.

In the same runs the filter left slow trainers 86% to 89% of their weight on `issuers`, and 73% on `payments`, where the lowest was 9% (37% and 3% with the rate of 3). Before anchoring and the limit on persistent opposition,
seed 930 of `issuers` had 100%. With the shipped defaults, `payments` seed 940 leaves them 74% (lowest 21%), and 94% (67%) with the persistence limit disabled, at 97.5% and 97.8% of central. So that limit is most of the cause.

**Wrong estimate:** that a roster without record counts costs `issuers` about 5%. Seed 940 ends at 83.8% instead of 94.1%, with equal weights as well as the short schedule.

## An initial rate of 3

Rule version 8 starts at 2.5, and version 7 at 3. A loop whose updates agree therefore [learns more slowly](local-update.md#the-first-updates). The option was a rate of 3 with
annealing lengths of five sixths, which leaves the later rates about equal. 100 trainers, seed 940, 1,800 s, one run each:

| | `payments`: 2.5 | 3 | `issuers`: 2.5 | 3 |
|---|---|---|---|---|
| Holds 80% | 85 s | 90 s | 334 s | 351 s |
| Holds 90% | 177 s | 238 s | 868 s | 952 s |
| Share at 600 s | 95.5% | 93.9% | 87.0% | 85.0% |
| Share at the end | 97.5% | 97.8% | 94.1% | 94.0% |
| Slow trainers' weight: mean (lowest) | 0.74 (0.21) | 0.58 (0.27) | 0.93 (0.58) | 0.84 (0.58) |

Four real PyTorch trainers with equal data gained: after 20 versions, the recall in a channel that they had not seen was 0.821 instead of 0.794.
**Not shipped:** on both realistic generators it is slower, and slow trainers lose more weight. Two attack tests with a limit of 2 points also fail: `label_flip` by the largest trainers
costs 5.1 points instead of 1.7, and `false_positives` by the largest bank 2.3. Seed 940 was used for this decision, which left the defaults unchanged.
