# The holdout alarm

This local alarm and its benchmark were removed in 0.6.0: see [federated-evaluation.md](federated-evaluation.md).

## Problem
Attackers who label one pattern legitimate cut its recall from about 0.7 to 0.2. A trainer has no pattern labels, only
14 to 700 held-out fraud cases, and honest recall on one pattern moves by 0.15 between versions.

## First detector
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

## A threshold for each case
With the local training of 0.2.0, the first detector's false alarms on `clusters`, seeds 20 to 22, rose from 0.03-0.10% of
checks to 0.12-0.83%. The other generators had never been measured; they reach 2.9%.

Log ranks were recorded once and replayed. Tuning set A has 24 runs on four generators and seeds below 20: 14 with the
defaults, 4 with pattern emphasis, 2 with Adam, 2 with the training before the fraud margin, and 2 of 1,000 versions.
Set B adds 10 default runs. Four more runs have an attack from version 20. A restart is replayed from the last good
version, and a gradual attack by interpolating honest and attacked ranks over 200 versions.

### Cause
- The threshold was 30 times the running minimum of a fast average. That minimum is about 2.7 times below a case's typical
  rank and only falls. In one run of 1,000 versions the false alarms grew from 0.19% in the first 200 to 5.3% in the last.
- The factor was the same for all cases, but honest ranks of some cases have a deviation of 1 to 2 in log rank. Most
  inspected alarms started on such cases of one pattern, which regressed for 2 or 3 versions.
- The alarm lasted until half of the cases returned: 880 of 1,801 false checks had fewer lost cases than start an alarm.

**Wrong guess:** that the new training was much noisier. On `clusters`, seeds 10 and 11, the deviation of a log rank between
consecutive versions rose only from 0.63 and 0.66 to 0.68 and 0.73. That raised false alarms from 0.03% and 0.85% to
0.14% and 3.7%. The detector had no slack, and the earlier figure came from three favourable seeds.

### Options
Set A, 125 holders. The delay is the median in versions, with 2 poisoned updates in 8.

| Detector | False alarms | Detected, 1 in 8 | 2 in 8 | Delay |
|---|---|---|---|---|
| First detector | 0.68% | 59 | 112 | 4 |
| with 3 consecutive checks | 0.25% | 40 | 105 | 7 |
| with 4 consecutive checks | 0.054% | 26 | 100 | 8.5 |
| with factor 60 | 0.11% | 39 | 107 | 6 |
| with factor 100 | 0.043% | 27 | 95 | 8 |
| without hysteresis | 0.33% | 59 | 112 | 4 |
| Average at rate 0.04, factor 6, plus 2 deviations, measured below the average only | 0.16% | 83 | 121 | 3 |
| with deviations on both sides, which the attack itself increases | 0.069% | 14 | 80 | 3 |
| with deviations between consecutive checks | 0.041% | 22 | 102 | 7.5 |
| with hysteresis at half the count | 0.37% | 83 | 121 | 3 |
| Deviations below the drift-limited reference, best of a grid | 0.083% | 62 | 116 | 3 |
| CUSUM of each case's excess, best of a search | 0.071% | 83 | 117 | 4 |
| Candidate 1: rate 0.05, factor 8, average frozen for each lost case | 0.058% | 65 | 117 | 3 |
| Candidate 2: rate 0.05, factor 7, drift limit 3, averages frozen during an alarm | 0.052% | 64 | 118 | 3 |
| with a second test on a fast average, best of a search | 0.044% | 79 | 119 | 3 |
| without the second test, best of the same search (rate 0.012) | 0.061% | 83 | 122 | 3 |

**Failure:** candidate 1 missed the backdoor of the unit test, at version 21. Its uniform mean still held the untrained
first versions. Weighting check n by n and limiting the deviation to 1 fixed that. An upper limit on the threshold, from
the fast average, also did, but added 0.014 points of false alarms.

**Failure:** on seeds 20 to 22 candidate 2 had 0.147% false alarms and detected 103 of 136, against 108 for the first
detector. Its average absorbed a weak attack within about 20 versions. The second test was meant to fix that, but a
slower average gains nearly as much with less state. The final constants were chosen on set B, after this look at seeds
20 to 22, so seeds 27 to 29 were added.

Set B, 178 holders. Each row after the third changes one thing in the third.

| Detector | False alarms | 1 in 8 | 2 in 8 | Gradual | 2 in 8 after a restart |
|---|---|---|---|---|---|
| First detector | 0.72% | 86 | 164 | 158 | 164 |
| **Chosen: rate 0.01, factor 6, drift limit 6** | 0.063% | 122 | 173 | 163 | 150 |
| Rate 0.01, factor 7, drift limit 5 | 0.051% | 110 | 169 | 159 | 151 |
| Constant factor 20, no deviation term | 0.082% | 68 | 159 | 118 | 153 |
| Reference is the best average (drift limit 1) | 1.9% | 161 | 177 | 177 | 174 |
| No drift limit | 0.036% | 105 | 167 | 150 | 15 |
| Rate 0.05 | 0.036% | 81 | 167 | 136 | 151 |
| Minimum lost rank 1% instead of 0.2% | 0.042% | 76 | 163 | 152 | 145 |
| 8% of the cases instead of 6% | 0.035% | 94 | 167 | 154 | 141 |

The third row's median delay with 1 in 8 is 18.5 versions. The chosen row keeps the first detector's 13.

### Confirmation
First detector, then the chosen one. Four generators unless stated. The recall in the last good version is unchanged.

| Runs | False alarms | Detected, 1 in 8 | 2 in 8 | Median delays |
|---|---|---|---|---|
| `clusters`, seeds 20 to 22 | 0.49%, 0.005% | 13, 13 of 18 | 18, 17 | 11 and 2; 12 and 3 |
| Seeds 20 to 22 | 1.0%, 0.142% | 45, 48 of 68 | 63, 63 | 11 and 3; 11 and 3 |
| Seeds 27 to 29 | 0.59%, 0.086% | 45, 51 of 72 | 66, 67 | 14 and 5; 12 and 5 |
| Seed 23, and 24 with pattern emphasis | 1.1%, 0.076% | 26, 30 of 44 | 36, 38 | 18 and 6; 17 and 6 |

An attack whose update grows linearly over 200 versions (seed 23) is detected by 20 of 21 holders with either detector,
after 103 and 79.5 versions.

### What remains
- The goal of 0.1% is missed on `rules` (0.32%) and `journeys` (0.12%).
- Long runs still have more false alarms. Candidate 2 had 0.14% and 0.38% in 1,000 versions, against 2.5% and 1.2%.
- An attack from version 20 (seed 25, 21 holders) is detected by 5 instead of 12 with 1 in 8, and 16 instead of 19 with 2 in 8.
- A restart loses the statistics, because the holdout is sampled again. If an attack with 2 in 8 starts at that moment,
  165 of 205 holders alarm after 8 versions, against 176 after 4. False alarms after a restart fell from 0.92% to 0.18%.
- No run used the aggregation rule; all use plain averaging.

## A missed backdoor after a restart, and the steeper loss
### The miss
With the steeper loss, the restart test missed its backdoor, which cuts the pattern's recall from 0.44 to 0.03. Of 277
cases 17 must be lost twice. The first check after the restart lost 24, and the second, of the same weights, only 8.

The averages were frozen only once an alarm was confirmed. The first check after a restart has weight 2/3, so the attacked
version became its own reference, up to the drift limit. The earlier training hid this: its recall fell from 0.56 to 0,
and the counts were 34 and 18. Now no check with enough lost cases for an alarm updates the averages, and the counts are
24 and 25. The test's fixture is unchanged.

### Recalibration
The same detector had 0.40% false alarms on the reported seeds with the new training, against 0.13% before.

Tuning used 16 runs, four generators with seeds 10 to 13, and 81 holders. A random search replayed about 1,200 sets of
constants that pass the unit tests. The last column is a check on 4 runs (`clusters` and `rules`, seeds 10 and 11) whose
honest trainers use drift correction and pattern emphasis. Restart runs have 60 versions.

| Detector | False alarms | 1 in 8 | 2 in 8 | Gradual | After a restart: false alarms, 2 in 8 | False alarms with the controller |
|---|---|---|---|---|---|---|
| Previous: factor 6, 2 deviations, drift limit 6 | 0.32% | 51 | 78 | 71 | 0.23%, 58 | 0.27% |
| with the fix alone | 0.49% | 53 | 78 | 72 | 0.49%, 59 | 0.58% |
| with the fix and 3 consecutive checks (fails unit tests) | 0.14% | 42 | 74 | 66 | 0.11%, 54 | 0.07% |
| with the fix, variance rate 0.05, deviation up to 1.5 (fails unit tests) | 0.16% | 39 | 72 | 71 | 0.22%, 54 | 0.10% |
| Fewest false alarms in the search | 0.16% | 40 | 74 | 68 | 0.12%, 53 | 0.05% |
| **Chosen: the fix, factor 8, 2.5 deviations, initial deviation 0.75, drift limit 3.5** | 0.25% | 47 | 76 | 70 | 0.22%, 60 | 0.10% |
| without the fix | 0.18% | 47 | 76 | 69 | 0.13%, 58 | |
| with factor 6 | 0.41% | 52 | 78 | 73 | 0.44%, 67 | |
| with 2 deviations | 0.43% | 48 | 77 | 72 | 0.47%, 66 | |
| with drift limit 6 (fails unit tests) | 0.18% | 46 | 76 | 65 | 0.19%, 52 | 0.06% |
| with initial deviation 1 | 0.22% | 47 | 76 | 70 | 0.20%, 59 | 0.08% |

The fix costs false alarms, because honest regressions no longer raise the averages either. The initial deviation keeps
the factor after a restart at 52, near the previous 44; at 1 it would be 97, and the median delay 14 versions instead of 9.

**Failure:** drift limit 4 was chosen first, and replayed on the reported seeds (0.225%, 77 and 128 detections). It missed
the unit test's gradual attack with alternating versions: the highest threshold was 390 times a case's best average.
With 3.5 it is 341, and it was 266 before.

| Seeds 20 to 22 and 27 to 29, 140 holders | False alarms | 1 in 8 | 2 in 8 | After a restart: false alarms in 200 versions, 1 in 8, 2 in 8 |
|---|---|---|---|---|
| Previous training and detector | 0.13% | 102 | 130 | |
| New training, previous detector | 0.40% | 86 | 129 | 0.60%, 35, 103 |
| **New training and detector** | 0.25% | 80 | 128 | 0.49%, 31, 109 |

No constants restored the earlier figures: the search only trades false alarms for detections of the weak attack.
`rules` has four fifths of the false alarms. The benchmark still averages without the aggregation rule.
