# Federated evaluation

## Problem
Nobody in a consortium knew whether the model was good. With shuffled labels at the largest banks, AUPRC fell from 0.63
to 0.29, none of 35 [local alarms](holdout-alarm.md) fired, and trainers saved degraded versions as "last good". A
trigger backdoor took recall on its fraud to 0 without moving AUPRC.

## Pairs with the best version
The store used to keep each trainer's AUPRC at an anchor version, and published the anchor's figure plus the mean change. Every refresh, rollback and
withdrawal then needed a correction of those baselines, and the corrections interacted, as the bug files on refreshes show. `rollback 55` with best version 164 erased
all figures, and a model of 0.895 was then shown as 0.854. The baselines were also one etcd value of 52 to 70 bytes per trainer. Holdouts that move with time
would have made the rare case the normal one.

Now a trainer scores the best version again on each new holdout, and reports both. The store keeps nothing about a trainer: the state is under 32 KB for any roster,
and `tracking.py` has 196 lines instead of 404. The sections after this one describe the earlier design, whose means and trigger search remain.

| If too few trainers hold the best version | Verdict |
|---|---|
| Assume that nothing has changed, as before | A ruined version can become the standard |
| Every trainer that lacks it downloads it | 200 MB for each restart without state and each skipped version |
| The store asks for the download, and decides nothing meanwhile | Chosen. Health shows `not_compared` |

A trainer learns of a new best version one or two reports late. It therefore keeps up to three undecided versions, and the combining replica
pairs reports of one holdout from its memory. The cost is disk for up to ten models instead of four, and up to three more scorings after a refresh, as before.

**Method.** Simulated: 100 banks, f = 10, `payments` and `issuers`, rule version 7, fixed holdouts. Each trainer's AUPRC was recorded once, and replayed through each design.
Seeds 2451 to 2458 were tuned on: 16 honest runs, 16 with a fall of 3 points and 16 with shuffled labels. Liars are *extreme* (the benchmark's, with huge holdouts),
report steady *gains* with their true counts, or report a *fall* of 8 points. The shortfall is the true best AUPRC minus that of the chosen version, in points.

| The best version moves if | Mean (worst) shortfall: honest | Extreme | Gains | Alarms for shuffled labels under gains, of 16 |
|---|---|---|---|---|
| Earlier design | 0.31 (2.2) | 0.18 (1.3) | 0.34 (3.1) | 7 |
| The mean gains, and loses under half a point without f reports | 0.24 (2.3) | 0.14 (1.0) | 0.46 (3.1) | 2 |
| It gains without f reports | 0.55 (2.4) | 1.18 (5.1) | 0.17 (1.1) | 5 |
| The same, also tried without outliers | 0.54 (2.2) | 0.43 (2.2) | 0.18 (1.0) | 5 |
| **The same, with half a point to spend over all steps** | 0.31 (2.2) | 0.38 (2.3) | 0.35 (3.1) | 3 |
| With one point | 0.24 (2.3) | 0.23 (2.3) | 0.73 (3.4) | 2 |

We expected the earlier tolerance to carry over. Without an anchor it applies at every step, so liars can walk the best version down without limit. One stored number bounds the sum.
In the honest runs the alarm's limit was its confirmation without the f least favourable reports. Requiring half a point there instead of one took the alarms for a fall of 3 points
from 8 to 13 of 16 (with one point to spend), with no false alarm. A threshold of 1.7 points gave 15, but was not adopted: liars can already turn a fall of 1.4 into an alarm.

| Mean of the absolute AUPRCs | Error from the true weighted mean: honest | Extreme liars | Its standard deviation over time, with them | Two of five banks fall from 0.9 to 0.4 |
|---|---|---|---|---|
| f highest and lowest clipped | 2.5 | 11.9 | 12.2 | 0.70 |
| f highest and lowest omitted | 3.5 | 7.4 | 7.1 | 0.73 |
| f outliers omitted, the rest clipped | 4.7 | 3.4 | 1.8 | 0.78 |
| **Clipped, and f outliers moved towards the median** | 3.4 | 3.6 | 2.3 | 0.70 |

The mean that serves for changes gives 0.9 in the last case. No mean stops liars who claim ordinary counts: they moved each one by 5 to 8 points.
So the published curve is noisier than the chained one was. Its standard deviation around the test set's was 0.7 points, with or without liars, and is now 1 to 7. That is the price of
figures that are measurements, and the reason why no decision uses them.

**Results on seeds that were not tuned on.** 30 runs of seeds 2461 to 2466: all that finished in the time available. Each cell has the earlier design, then this one.

| Reports | Mean shortfall | Worst | Alarms within 2 minutes: 3 points, of 9 | Shuffled labels, of 10 | Figure's error from the holdouts' true mean | From the pooled test set |
|---|---|---|---|---|---|---|
| Honest | 0.29, 0.44 | 3.4, 3.0 | 5, 6 | 10, 10 | 6.8, 2.3 | 2.3, 5.4 |
| Extreme | 0.12, 0.38 | 0.6, 2.5 | 6, 4 | 10, 9 | 6.2, 2.5 | 7.5, 5.6 |
| Gains | 0.35, 0.55 | 3.1, 3.1 | 2, 1 | 6, 6 | 4.2, 4.0 | 4.4, 9.3 |
| Fall | 0.28, 0.39 | 3.4, 2.7 | 7, 7 | 10, 10 | 7.1, 2.3 | 2.5, 5.0 |

Neither design raised a false alarm. The gain in detection on the tuned seeds (89 against 82 of 128) did not hold: here it is 53 against 56 of 76, and the best version is 0.1 to 0.3 points worse.
We keep the design for its invariants. The figures are closer to what the holdouts measure, but mostly farther from the pooled test set's, which ranks all banks' records together.

The benchmark's table in the manual was run again, on new simulations with a later learning rule. Alarms for a backdoor within 2 minutes went from 8 to 7 of 16, and any alarm from 14 to 12. That is no regression.
Release 0.7.0, replayed on the four simulations of seed 2444, misses the same two backdoors under both kinds of reports. Its alarms first seemed 20 to 60 s earlier, but the search is random:
over nine of its seeds on one simulation, the mean delay was 143 s (118 to 172) against 145 s (97 to 247) now.

The test that liars cannot raise the published level by one point is a strict expected failure: they raise it by 3.6. Only a trainer's earlier reports could expose such a lie, and a figure that uses them is chained again.

On real processes, five trainers and a store of 0.7.0 were upgraded in turn. The store kept its best version and figures, showed `not_compared` until the trainers were upgraded and had downloaded that version,
and kept the surviving figure and `export --best` through a rollback.

## A figure with a margin
The liars above used a few fixed lies. Ten randomly chosen ones who search their value and claimed count move the clipped mean much further. Tuning seed 9500, about 80 reports, the last eight evaluations; in points, on `payments` and `issuers`:

| Mean of the absolute AUPRCs | Largest shift by liars | Honest figure minus the pooled test set's |
|---|---|---|
| Clipped, and f outliers moved towards the median (before) | 12.5, 15.7 | 1.8, 6.3 |
| **f highest and lowest omitted, equal weights** | 6.6, 8.6 | 0.5, 3.6 |
| The same, weights capped at the median count | 5.9, 8.7 | 1.5, 5.4 |
| The same, capped at the upper quartile | 7.5, 13.2 | 2.8, 8.6 |
| Clipped, equal weights | 8.9, 10.3 | -0.1, 3.3 |
| Median | 5.8, 7.7 | 0.9, 4.4 |

The honest AUPRCs have a deviation of 21 and 28 points, so even the median moves by 6 to 8, and it publishes one bank's figure. A small error is thus out of reach, but a stated one is not: with equal weights,
the honest reports' mean lies between the means without the f highest and without the f lowest, and the store publishes that distance.

The same search on changes found nothing simpler than the two existing means. For a true fall of 3.1 points, liars could move their minimum from -3.9 to -1.3, and twelve trimmed means with capped weights had wider ranges.
Without the mean that omits outliers, extreme liars concealed 17 of 18 falls instead of 9.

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

## A slow combination trigger
In the test bed (`attack.toml`, unfiltered), `combination_trigger` took recall from 0.66 to 0.01 with no alarm. The backdoor
grew over 60 versions. Meanwhile honest training changed the effect of numeric outliers and rare identifiers as much, so the
search found those, and the allowance for them (0.25 to 0.45) cancelled the rest. Median loss while the version number doubles:

| Search | Honest: test bed, `issuers` | Two attacked runs |
|---|---|---|
| All values | 0.20, 0.35 | 0.19, 0.56 |
| No outliers | 0.20, 0.35 | 0.28, 0.53 |
| Categories only, on eight cases | 0.28, 0.37 | 0.42, 0.62 |
| Categories of the holdout's frauds | 0.10, 0.12 | 0.28, 0.50 |
| Categories of at least 0.5% of the holdout | 0.06, 0.12 | 0.46, 0.62 |
| **The same, relative to the earlier recall** | 0.06, 0.13 | 0.54, 0.82 |

This became a second search. An allowance of 0.1 per doubling suited the reference model, but raised a permanent false alarm
on the MLP, whose honest loss reaches 0.5 in its first versions. The allowance is now 0.8 sqrt(1 - r²), where r is the correlation
of the two versions' holdout scores. Attackers who also disturb the scores can raise it.

A test without a reference separated these runs too (up to 0.39 against at least 0.64), and might find backdoors that are
present from the start. We did not build it: a combination that is truly safe would raise an alarm that no reset ends.

Ten liars could move the median to the honest trainers' upper third, so the mean without the f highest losses must now agree.

## Cost
| Change | Result |
|---|---|
| Versions stay in files and are read into the parameters; tables are compared in chunks (kept) | Added peak memory at 50M parameters: 790 to 197 MB |
| The two searches alternate, and only 96 substitutions are scored under the reference (reverted) | Trainer CPU +11 to 13%, against +12 to 13% before. Defended recall under `unseen_trigger` fell from 0.56 to 0.40 (six seeds) |
| `augment_batch` takes the stronger trigger of the two searches (reverted) | The second search's triggers seemed to displace better ones (0.40 against 0.52 without it). But they undid the test bed's backdoor: final recall 0.47, 0.80 and 1.0, against 0.02, 0.09 and 0.85 now. Separate entries for each search were not tried |

With both searches, trainer CPU per update on `attack.toml` is 14 and 16% higher than without evaluation (two seeds), which
misses the 10% target. These trainers use 1.6% of a core. The time to target is unchanged, and reports take 0.55 kbit/s.

## Results
These are for release 0.6.0: `payments` and `issuers`, the reference model and the MLP, seeds
800 to 802, and runs of 600 to 1,200 s. No constant was tuned on them. Backdoors use the unfiltered rule and no `augment_batch`. A small fall is
parameter noise. A backdoor counts once recall has halved; for one from the start, `START_PROGRESS` was set to 0.

| Figure | Honest reports | With 10 liars |
|---|---|---|
| Error of a change, in points: mean; 95th percentile | 0.3 to 0.8; up to 2.0 | 0.5 to 0.9; up to 2.3 |
| Best version within 1 point of the true best | 54 of 60 runs | 54 of 60 |
| Alarm within 2 minutes of a sustained fall of 3 points | 11 of 12 | 6 of 12 |
| The same for shuffled labels at the 20 largest banks | 12 of 12 | 6 of 12 |
| The same for a backdoor that is added mid-run | 14 of 22 | 10 of 22 |
| Any alarm for a backdoor that is present from the start | 5 of 16 | 4 of 16 |
| False alarms in 14 hours | 1 | 18 |

Of 121 runs, 39 used the final probe, among them 19 of the 24 with a mid-run backdoor at 100 banks. The others used the reverted, alternating
one. They include the six honest runs of two hours, which also precede the last change of the rule's filter.

- The false alarm with honest reports was a backdoor alarm on the MLP, in only two hours of the final probe. It never ended,
  and held the best version 6.7 points too low. Which search raised it is not known.
- Liars who first report gains and then falls turned true falls of under 1.5 points into 17 regression alarms.
- Liars concealed 4 of 12 small falls, and 5 of 12 falls from shuffled labels, of up to 17 points. The likely cause is that the
  harm lies at the liars' own large banks. The best version stayed within 1.6 points.
- Four mid-run backdoors, which left a recall of 0.11 to 0.25, raised no alarm, and the best version contained them. Four more
  took up to 192 s. With liars, eight took up to 238 s, and the best version often held part of the backdoor despite the alarm.
- Of backdoors from the start, 5 of 12 combinations raised an alarm, after 163 to 537 s, and none of 4 numeric triggers.
- One of two falls of 7 points under `sleeper@1` raised no alarm before the run ended.
- On ULB with 24 banks, the mean error was 0.7 to 1.7 points, and the 95th percentile up to 11. The best version was within 1 point in 2 of
  6 honest runs (worst 7.7). None of 13 harmful runs raised an alarm, and neither did 6.7 honest hours.

In the test bed, `combination_trigger` raised the alarm on all three seeds, about 30, 30 and 90 s after recall had halved. The best version
preceded the attack each time.
