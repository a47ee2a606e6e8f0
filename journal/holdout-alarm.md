# The holdout alarm

## Problem
Attackers who label one pattern legitimate cut its recall from about 0.7 to 0.2. A trainer has no pattern labels, only
14 to 700 held-out fraud cases, and honest recall on one pattern moves by 0.15 between versions.

## Detector
Compared on recorded runs of `benchmarks/holdout_alarm.py`'s federation, seeds 0 to 2: 72 trainers over 300 honest
versions, and 16 holders of the pattern with 1 or 2 poisoned updates in 8. All rows but the first need at least 3 or 4
lost cases.

| Detector | Trainers with a false alarm | Share of checks | Detected, 1 in 8 | 2 in 8 |
|---|---|---|---|---|
| Overall recall 0.2 below its best | 59 | 7.2% | 13 | 15 |
| 5% of the cases that once ranked under 1% now rank over 5% | 40 | 3.3% | 12 | 15 |
| Moving average of the rank 10 times its best, 10% of cases | 8 | 2.7% | 12 | 16 |
| Reference that decays towards good versions, 10 times, 5% of cases, 3 checks | 7 | 0.45% | 9 | 13 |
| Rank 30 times its best moving average, 5% of cases, 1 check | 25 | 0.81% | 12 | 15 |
| **The same in 2 consecutive checks** | 5 | 0.17% | 12 | 13 |

A decaying reference also lets a slow attack pass, so the best never decays. The cost is that a model which overfits
can hold an alarm until an operator resets it.

**Wrong guess:** that the last row would hold on new seeds. On seeds 10 to 12, with the alarm now held until recovery,
16 trainers had a false alarm, in 2.4% of checks. Raising the share of cases from 5% to 8% gave 3 trainers and 1.0%,
and lowered detection at 2 in 8 from 15 of 15 holders to 13. A pattern has several holders, so fewer false alarms won.
The figures in docs/data.md are from seeds 20 to 22, on which no constant of the alarm was chosen.

## Which version is the last good one
Median recall of the attacked pattern in the version that its holders kept, with 2 poisoned updates in 8. It was 0.78,
0.78 and 0.72 before the attack.

| Keep the newest version with | Seed 10 | Seed 11 | Seed 12 |
|---|---|---|---|
| Few lost cases (5% share) | 0.26 | 0.60 | 0.72 |
| Also a mean log rank near its best (8% share) | 0.24 | 0.61 | 0.34 |
| **Also a squared regret within 1.25 times the lowest (8% share)** | 0.78 | 0.78 | 0.72 |

Under attack the count of lost cases fluctuates, and one marginal version overwrote the good one. Gains on other cases
offset the loss in a mean. Regret counts only losses, and squaring makes one pattern's collapse dominate.
