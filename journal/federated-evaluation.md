# Federated evaluation

## Problem
Nobody in a consortium knew whether the model was good. With shuffled labels at the largest banks, AUPRC fell from 0.63
to 0.29, none of 35 [local alarms](holdout-alarm.md) fired, and trainers saved degraded versions as "last good". A
trigger backdoor took recall on its fraud to 0 without moving AUPRC.

## Combining reports
Simulations of 100 banks with f = 10 and rule version 5. The figures are the 95th percentile of the error of a change,
in points, between versions whose test AUPRC differs by under 2 points. Liars report the largest fall and 1,000 times
their fraud count. In the skewed run 24 holdouts have no fraud, the median has 6, and ten hold 59% of all.

| Design | `checkouts` | With liars | Skewed `clusters` | With liars |
|---|---|---|---|---|
| Pooled score histograms | 0.8 | 81 | 1.9 | 66 |
| The same, weights capped and false positives winsorized | 0.7 | 24 | 2.4 | 25 |
| Clipped mean of local AUPRC, unpaired | 0.7 | 12 | 2.2 | 19 |
| Paired changes, capped weights | 0.6 | 25 | 2.1 | 27 |
| Paired, f largest contributions clipped | 0.6 | 3.6 | 2.1 | 6.4 |
| **Paired, 2f clipped** | 0.6 | 1.5 | 2.1 | 4.2 |
| Paired, weighted median | 0.7 | 2.0 | 2.1 | 4.5 |

We expected histograms to win without liars. They hardly do for small changes, because sampling error dominates. They
do for changes above 5 points on the skewed run (3.7 against 6.7), which are concentrated in a few large banks, but any
cap on f reports gives most of that up. We chose pairs over the median because the median publishes one bank's figure.

The first anchor moved on every improvement that held without f reports, which we wrongly took for a proof against
accumulation. Liars who reported a small gain on each version added 13 points of bias. A margin of 2 points cut the
error in a sweep from 9.4 to 4.4. A weight cap of 15%, clipping 3f and discarding gross outliers gave no consistent gain.

## Finding triggers
| Option | Result |
|---|---|
| Search one version, with legitimate values as the control | No separation: three values hid up to all of a bank's fraud from an honest model |
| Compare with an earlier version | Median loss at most 0.18 for recent honest pairs, and 0.46 to 1.0 with a backdoor. Versions 5 and 50 differ by up to 0.59, hence the allowance by version ratio |
| Search on the strongest cases, on six cases, or with a wider beam | No gain on a numeric trigger (0.25 to 0.33; the true trigger has 0.6) |
| Refine the previous trigger (chosen) | 0.28 to 0.39 on that trigger, and no rise for honest pairs |
| Omit outliers or extreme values | The honest MLP stays at 0.2 to 0.4, and the numeric trigger falls from 0.60 to 0.46 or 0.25 |
| Subtract a search in reverse time (chosen) | The honest MLP falls to at most 0.10, against 0.28 with a backdoor. Before, a false alarm froze the best version 13 points too low |
| Replace the reference more often | Did not find the trigger missed below, and came close to a false alarm |

## Results
`benchmarks/federated_evaluation.py` on `payments` at 100 banks, with the rule that averages versions: 13 runs, seeds 1
to 3, of the reference model, the MLP and the residual network. Seed 1 was used for tuning. Attacked runs are unfiltered.

| Figure | Honest reports | With 10 liars |
|---|---|---|
| Error of a change, mean and 95th percentile, points | 0.4 to 1.5; 0.9 to 3.5 | 0.5 to 1.4; 1.5 to 3.4 |
| Best version below the true best, points | 0 to 1.1, once 2.7 | 0 to 1.6, once 2.4 |
| Alarm after a fall of 3 points | 29 and 55 s | 55 and 277 s |
| Alarm after a backdoor got through (5 runs) | 41 to 64 s | 41 to 96 s |
| False alarms (1.6 hours without poisoning) | 0 | 1, on the MLP |

That is too short to show under one false alarm a day. Under rule version 5, liars concealed a slow fall of 8 points.

In the test bed (`attack.toml`, unfiltered, 300 s), `combination_trigger` took recall from 0.66 to 0.01 with no alarm.
That run oscillates, with honest losses of 0.3 to 0.45, and the measured loss did not rise. The cause is not known.
`numeric_trigger` raised the alarm 67 s after the attack began.

On `attack.toml` with seeds 4 and 5, the time to target was 11.6 and 11.2 s, against 14.4 and 10.8 s without evaluation.
Reports take 0.55 kbit/s per trainer. Trainer CPU per update rose from 59 to 71 ms, which misses the 10% target. These
trainers use 1.6% of a core, and the trigger search is 85% of an evaluation.
