# The oscillating table, and the slower start of rule version 8

## Problem

With 1,200 real trainers, AUPRC [oscillated](full-size-runs.md#findings) with a period of 8 versions. With 60 on easy data, 80% of central came
[1.4 times later](baseline.md#after-the-changes-of-the-filter-and-the-schedule) than under release 0.7.0.

Figures are seconds to hold 80%, from single runs of the simulator on tuning seeds, with its delays set to those of the real runs:

| Name | Trainers, data | Interval | Transfer; step | Steps a second |
|---|---|---|---|---|
| Easy | 60, `clusters`, 1M parameters, 6 sign flippers | 2 to 3 s | 0.12 s; 0.25 s | 13 |
| Delayed | 100, `payments` stream | 9.6 s | 1.2 s; 3 s | 5 |
| Medium | 100, `payments` stream | 5 s | 0.5 s; 1 s | 1.28 |

Easy reproduced both faults: 17.4 and 20.4 s on seeds 930 and 931, against 9.1 and 14.6 s for release 0.7.0, and falls of up to 12 points.

## The cause of the oscillation

**Wrong guess:** momentum. The rule has none. The cosine of each tensor's step with that of three versions earlier was -0.4 to -0.7 for the table, and positive for the layers.
Three rows, of categories that most records have, took most of the table's norm. The longest moved by 0.6 to 1.7 per version, and a row's norm is at most 1.
Nothing damped them: the spectrum of a table is not flattened, and its rows take no local steps. A step of fixed length with a delay of two versions has a period of eight.

| Without the discount of superseded steps | Easy, seeds 930 / 931 | Largest fall | Delayed, 930 | Medium, 930 |
|---|---|---|---|---|
| No change | 14.1 / 15.3 | 12.6 | 159 | 92 |
| The table's rate times 0.4 | 14.2 | 0.0 | | |
| Trainers lower the rate of frequent rows further | 12.9 / 17.6 | 2.2 | | |
| A rate of 1.7 instead of 2.5 | 15.1 / 17.1 | 4.1 | | |
| Rows limited to 15% of the norm | 11.7 / 14.3 | 1.6 | | |
| To 12%, and the other rows get the rest | 11.6 / 13.1 | 1.1 | 132 | 75 |
| **To 6%, likewise** | 10.5 / 12.9 | 0.3 | 122 | 71 |

A row can span slices, so the rule limits entries, which measured the same. It clips once before the exchange of norms, at the limit over the square root of the buffer size, and once after it.
That needs no further exchange. Factors of 0.4 and 2.5 on the first limit, and a share of 3%, gained nothing. On `issuers` with 100 trainers, 80% came after 168 s instead of 194 s, and 24 trainers were unchanged.

**The first form was only relative,** and failed a test: once the model fits, the table's updates are short, and one bank's pattern needs all of that length for one row. Its balanced accuracy was 0.94 instead of 1.00.
An oscillation needs a long step, so the limit is now at least 0.12. A floor from the updates' entry counts was too high, since a reference update has only about 900 table entries.

**The second form lasted for ever,** and failed two attack tests together with the filter's later changes. The norm that the frequent rows lose goes to rare ones, which one bank can steer.
AUPRC after 400 s when the largest bank of 12 attacks (seed 910), and seconds to 80% under that filter:

| Limit | Attackers removed | `orthogonal_flip` | `false_positives` (balanced accuracy) | Easy, 9803 / 9804 | Delayed, 930 |
|---|---|---|---|---|---|
| None | 46.2 | 48.6 | 45.0 (77.3) | | |
| Constant | 45.1 | 35.6 | 40.2 (73.6) | | 102 |
| Constant, and the other rows get nothing | 44.9 | 46.5 | 44.3 (77.9) | 11.6 / 14.7 | 111 |
| Over the tables' rate | 45.5 | 44.2 | 42.7 (76.6) | | |
| **Over its square** | 45.7 | 46.7 | 44.3 (79.1) | 9.8 / 12.5 | 107 |

The rule has (1 + rounds / 15)², which is nearly the last. After about 45 rounds it limits nothing. The other tables of this entry have the constant limit.

## The discount of superseded steps

The [earlier form](server-rate.md#steps-on-superseded-versions) left almost only the last version's steps. All rows have the table's limit.

| Weight of the earlier steps at a new version | Easy, 930 / 931 | Easy: share of central at 15 s | Sign flippers' weight | Delayed, 930 / 931 |
|---|---|---|---|---|
| 1 | 10.5 / 12.9 | 86% | 0.25 | 122 / 125 |
| At most 12,000 records of all trainers, with a limit of 12% to 15% | 16.4 / 20.0 | 78% | 0.44 | 111 |
| **0.5** | 12.3 / 12.6 | 81% | 0.34 | 104 / 101 |
| 0.1, and the local offset times 0.5 | 9.5 / 15.3 | 81% | 0.39 | 101 / 98 |
| 0.1, and the local offset times 0.1 | 10.6 | 86% | 0.38 | 116 |
| None, but step k of an update has the weight k; k squared | 12.3 / 15.3; 15.6 / 17.5 | 81%; 77% | 0.21; 0.18 | 126 / 105; 131 / 110 |

With 1,200 trainers and sign flippers, 0.5 and 0.25 both gave 82 s, and 1 gave over 100 s.

**Wrong guess:** that the discount costs precision. It costs nothing on Easy if the trainer's local offset is discounted too. The early steps of an update hold its correction of the sharply curved directions.
Without them, an offset that stays hides that correction, and only the mean step of the last four rounds is left, which lags. A half keeps enough of them. It is a compromise: no form was best in both settings.

## Anchoring in the first versions

With both changes, real processes still needed 17.7 s on average, against 13.0 s (six seeds). AUPRC stalled just below the target from 12 to 20 s, and did not with [anchoring](anchoring.md) off.
A third of the frauds of `clusters` are at a few merchants, and early versions have little else to go by. So the tolerance is now larger before version 50, by 50 over the version's number.
On Easy, seeds 9803 and 9804, that gave 10.4 and 14.2 s instead of 16.2 and 17.0 s, as with no anchoring. Medium does not change.
It gives attackers more room in those versions. It does not lower anchoring's cost afterwards, which is 2 to 3 points on `clusters`.

## The submit interval

At full size, honest updates had 32 KB and the links were idle, but the limit of 125 updates a second set an interval of 9.6 s. Delayed with a step of 1.6 s needed 97 and 88 s at that interval, and 67 and 60 s at 5 s.
The limit is now 200 a second, or 6 s for 1,200 trainers. The store is sized for 250, and the limit on bytes is unchanged.

## A test that passed by its seed

A test required the only bank with a pattern to keep 0.7 of its weight. It failed after these changes, but they are not the cause. The bank's weight with six seeds of the batches:

| | 0 | 1 | 2 | 3 | 4 | 5 | Mean |
|---|---|---|---|---|---|---|---|
| Before | 0.79 | 0.57 | 0.72 | 0.66 | 0.76 | 0.62 | 0.69 |
| After | 0.61 | 0.62 | 0.75 | 0.78 | 0.67 | 0.69 | 0.69 |

The pattern is learned in every run. The limit now applies to three seeds, as an expected failure, and a passing test requires 0.5.

## Real processes

`benchmarks/time_to_target.py` for 60 s, two runs at a time on 16 idle cores each, releases in turn. These runs have the constant limit and the earlier filter.

| Seed | 9800 | 9801 | 9802 | 9803 | 9804 | 9805 | Mean |
|---|---|---|---|---|---|---|---|
| Release 0.7.0, first series (45 s) | 13.7 | 10.9 | 16.1 | 9.8 | 15.8 | 11.9 | 13.0 |
| The limit and the new discount, same series | 18.2 | 15.0 | 14.6 | 18.6 | 25.7 | 14.1 | 17.7 |
| Release 0.7.0, second series | 16.3 | 13.9 | 14.2 | 11.7 | 16.3 | 17.0 | 14.9 |
| With relaxed anchoring too, same series | 15.6 | 13.2 | 14.9 | 14.9 | 15.7 | 12.2 | 14.4 |

At one absolute AUPRC of 0.64, the second series has means of 15.2 s for 0.7.0 and 14.5 s. Its largest fall after the target is 0.9 points, against 8.8.
Start-up and CPU time are not the gap: version 1 came after 3.5 to 3.9 s against 3.3 to 4.4 s, and the trainers used 83 to 92 CPU seconds against 82 to 88.

The final rule and filter, on untuned seeds by the same method:

| Seed | 9910 | 9911 | 9912 | 9913 | 9914 | 9915 | Mean |
|---|---|---|---|---|---|---|---|
| Release 0.7.0 | 12.9 | 15.4 | 11.3 | 11.9 | 9.8 | 11.0 | 12.0 |
| Release 0.8.0 | 11.0 | 11.8 | 13.8 | 12.2 | 10.8 | 9.9 | 11.6 |
| Their final AUPRCs | 0.806, 0.807 | 0.805, 0.792 | 0.795, 0.777 | 0.819, 0.801 | 0.780, 0.770 | 0.792, 0.779 | 0.800, 0.788 |

The means are the same at an absolute AUPRC of 0.65. With 1,200 simulated trainers and sign flippers, seeds 9450 and 9451 now need 62 and 79 s, against 110 and 142 s before, and 245 and 384 s under 0.7.0.

With 1,200 real trainers and sign flippers, these changes (with the constant limit) and the filter's together lowered the time from 197 s to 56 s ([the runs](where-the-time-goes.md)).

## Untuned seeds at 1,200 trainers

Seeds 9450 and 9451 had been used for tuning, so the simulation with record counts and 10% sign flippers was repeated at b31e3810, with one run per cell.
"0.7.0" is [commit 06fc242](stream-benchmark.md#tuning-and-held-out-data), with `duration_seconds=480 checkpoint_count=24`.

| Seed | Central | Holds 80% | Under 0.7.0 | Ratio | Share of central after 130 s | Under 0.7.0 after 480 s |
|---|---|---|---|---|---|---|
| 9940 | 66.6 | 59 s | 210 s | 3.6 | 89.4% | 86.1% |
| 9941 | 66.1 | 81 s | 394 s | 4.9 | 86.5% | 81.5% |

## What stands in the way

- **The first versions.** Version 1 has an AUPRC of 0.12 to 0.25, against 0.27 to 0.41 under 0.7.0, whose update is a sum of 32 steps. The curves meet after about eight versions.
- **Anchoring** leaves `clusters` up to 3 points below 0.7.0 after a minute. It is the price of a bound on one bank's rows.
- **Sequential versions.** 80% takes 11 to 14 on Easy and 25 to 30 on `payments`, and no constant below lowered that. The submit interval sets their duration, and the store's 250 updates a second bound that.

The fall on small data without record counts was not examined again.

## No gain

| Change | Easy | Delayed or Medium |
|---|---|---|
| Momentum of 0.85, added to a rate of 1.7 | +1.0 s | +10 s |
| Adding the difference from the previous step | +2.7 s | -5 s |
| The output layer's rate times 0.4, whose steps also alternate | +0.2 s | +4 s |
| A rate of 3.2 | Falls by 8 points | -5 and +6 s |
| Half the average; an average of at least two rounds | Falls by 6 points; no change | No change |
| The mean step's horizon times 2 | -0.5 s | +7 s |
| Twice the local rate | +1 s, and sign flippers keep 0.45 | +4 s |
| Twice the flattening | -0.1 s | |
| Twice the rate in the first round, and 1 after two | -0.7 s with more flattening | -4 and 0 s |

The last is a small gain. It is not shipped, because it would also double the first steps on a successor's trained model.
