# Longer updates in the first versions

## Problem

At full size the target took 22 to 31 versions. A faster store shortens each version, but not their number.

Figures are single runs of the simulator on the tuning seeds 11 and 12, without record counts, with 128 steps per work period and with all entries of the dense layers in each update.
Unless a table says otherwise, the interval is 3 s, a transfer takes 0.15 s (1.2 s at a slow bank), and the step 0.6 s.

## The interval and the latency

1,200 trainers, 120 sign flippers in every buffer, `payments` seed 11, before the change. The downlink is 30 KB/s, so that the budget limits the deltas of a model of 100k parameters as it does at 50M.
Seconds to hold 70% of central, and in brackets 80% where the run was long enough:

| Upload + step + delivery | Interval 6 s | 4 s | 3 s | 2 s |
|---|---|---|---|---|
| 1.2 + 1.8 + 1.2 s | 64 | | 60 | |
| 0.5 + 1.2 + 0.5 s | | | 39 | |
| 0.15 + 0.6 + 0.15 s | 46 | 30 | 24 (38) | 18.5 (28) |

The time follows the interval only while a version takes at most a third of it. Beyond that, a step counts as half a round at most, and the rule lowers its rate with the updates' age.
Slow banks' recall follows the AUPRC: it is 37 to 47 at the ends of these runs, in the order of their AUPRCs. Sign flippers keep 1% to 2% of their weight, and honest trainers all of it.

## Chosen

On an untrained model, the reference trainer's update is 3 times as long at version 0, and the excess falls quadratically to zero at version 50. Its local steps grow with the square root of that factor.
The factor is at most the number of trainers over 25. The rule is unchanged.

The trainer does this, and not the rule, because the rule knows neither the loop nor the model's age. A loop that converges locally overshoots at a rate of 7.5, and a successor's trained model starts at round 0 too.

Seconds to hold 70% and 80% of central on seed 11. The rows add to each other:

| Change | 120 trainers | Honest weight | 1,200 trainers | Honest weight; sign flippers' |
|---|---|---|---|---|
| None | 27, 53 | 0.98 | 24, 38 | 1.00; 0.01 |
| Longer updates (at 1,200, an earlier form that falls as 1 / (1 + (version / 12)²)) | 19, 37 | 0.92 | 17, 27 | 0.95; 0.09 |
| The longer local path | 19, 36 | 0.99 | | |

With 300 trainers and the dense layers of the 50M model, on seed 12, that earlier form gave 14.0 s instead of 22.4 s.

**Why at least 25 trainers.** With 24, the time fell too, from 49 to 29 s. But three tests of 18 to 24 trainers failed: two attacks by the largest bank cost over 2 points, and the pattern of one bank was not learned.
Those results may be the noise of their seeds. That was not measured, so small rosters keep their updates.

## Stronger flattening in the first rounds

The long steps oscillate around versions 5 to 12. Up to 28% of the honest updates then exceed the tolerated dominance, and their penalties last.
So in rule version 9 the amplification starts K / 40 times as high, up to 3 times, and is regular from round 20. These runs have 3.3 times, on seed 7301 with an interval of 2.4 s:

| 1,200 trainers | Holds 80% | Honest weight at 36 s | Share of central at 120 s | Slow banks' recall then |
|---|---|---|---|---|
| Neither change | 34.7 s | 0.99 | 92.4% | 40 |
| Longer updates | 23.3 s | 0.80 | 93.2% | 33 |
| **And stronger flattening** | 21.5 s | 0.96 | 93.2% | 44 |
| And a local path that grows with the factor to the power 0.75 | 23.6 s | 0.96 | 93.0% | 44 |

Seed 7301 was fresh for the longer updates, and then served for this choice and the next. More amplification could also favour attackers, so it ends early.
With 300 trainers, the share of central at 60 s is 84.6% under `diluted_shrinking` and 85.0% under `label_flip`, against 82.7% and 82.9% with neither change. The label flippers keep 0.13 of their weight instead of 0.08.

## An update must follow the previous result

In all four runs above, the honest weight fell to 0.75 within about 80 s. **Wrong guess:** that the longer updates caused it. Slow links did: with fast links for all, its mean over 66 s was 0.99.
A due update left as soon as the previous outcome arrived, before the version that held that outcome. It could not respond to that version, and rule version 9 excuses no age in its [response test](response-test.md).
The same delay slows everybody once the store's latency nears the interval. So the [shorter initial interval](submit-pacing.md) now applies only after that version is downloaded.

| 300 trainers, interval 2.4 s | Holds 80% | Slow banks' mean weight | Their recall |
|---|---|---|---|
| Step of 0.6 s, for 120 s: before; after | 30 s; 35 s | 0.51; 0.91 | 48; 57 |
| Step of 1.2 s and transfers of 0.5 to 1 s, for 70 s: before; after | 67 s; 43 s | 1.00; 0.98 | 41; 41 |

These runs waited without a limit, and ignored the bound of four uploads per interval. The product first waited at most for the sustained interval, and [now waits without a limit](bugs/update-preceded-the-previous-result.md) after a slow download.

## No more compute

A paced loop ran a whole slice of up to 16 steps whenever an update was due, so a shorter interval would have added steps. It now runs those that are due, and at least 4.
At 1,200 trainers that costs 3 s: 23.0 s instead of 19.8 s. Slices of 4 steps, as in `standin.toml`, are not shortened, so those trainers still make more steps at a shorter interval.

## Results

The SDK's default interval, 10% sign flippers, and transfers of 0.6 s at slow banks. "Before" has neither the longer updates nor the flattening, but the other two changes. Only seed 7301 of the 1,200 trainers influenced a choice.

| Trainers, data, seed | Holds 80%: before | After | Versions | Final share of central |
|---|---|---|---|---|
| 1,200, `payments`, 7302 | 24.5 s | 18.8 s | 27; 20 | 96.2% at 130 s |
| 1,200, `payments`, 7301 | | 25.1 s | 28 | 93.9% at 130 s, rising |
| 120, `issuers`, 7301 | 202 s | 185 s | 224; 212 | 82.1%; 83.1% at 450 s |

Slow banks keep 0.99 of their weight in these runs, and sign flippers 0.01. The gain on `issuers` is within the noise between seeds.

The longer updates alone, on `clusters`:

| Trainers, interval, step | Seeds | Holds 80%: before | After | Largest fall: before; after |
|---|---|---|---|---|
| 60, 2 s, 0.3 s | 7301, 7302, 7303 | 8.5, 10.4, 9.5 s | 6.8, 7.5, 7.0 s | 0.3; 0.7 |
| 1,000, 3.2 s, 1.8 s, with transfers of 1.2 s | 7301 | 31.7 s | 25.8 s; 24.7 s with the flattening | 0.0; **5.8** at version 3 |

## No gain, or not shipped

120 trainers without attackers, with 1.5 times the rule's rate. The figure is the mean share of central from 11 to 45 s, which is 69.3 and 47.0 at the regular rate. Differences under 1.5 are noise.

| Change | `payments` | `issuers` |
|---|---|---|
| None | 73.7 | 53.4 |
| Momentum of 0.5 | 66.4 | |
| The second layer's initial weights times 2 | 75.8 | 54.2 |
| The first layer's times 2; the table's times 10 | 74.0; 72.2 | 54.3 |
| Table rows scaled to the square root of their norms | 74.8 | 53.2 |
| The mean step's horizon at 16 steps | 74.8 | 53.2 |
| A local path of 6 or 24 steps | 72.4, 72.8 | |
| Superseded steps times 0.1 | 73.8 | |
| Half of each batch frauds; half the fraud margin | 73.0; 74.0 | |
| A loss without its growing slope | 66.6 | |

At the regular rate, no averaging gave 69.9 and lost 1.7% at the end, and the table's rate times 2.5 gave 71.0. Raising the factor from 1 over the first four versions cost 1 to 3.
A regression over 48 runs that each perturbed 16 constants found nothing: the best rates lie on a ridge, and its standard errors exceeded its slopes.

## The decline with few frauds

The [decline](bugs/small-consortia-decline.md) is per version, so the shorter initial interval brings it sooner. It is not fixed. Six simulated banks, with the AUPRC after 300 versions and its fall from the peak:

| Change | 120 to 5,000 frauds per bank | 200 frauds per bank, 26 numeric columns |
|---|---|---|
| None | 29.9 (6.2) | 19.1 (12.1) |
| Noise of 0.5 deviations on the numbers | 30.6 (3.5) | 18.6 (11.2) |
| Both hidden layers decay by 0.3% per step | | 23.1 (8.5) |
| By 1% | 35.8 (0.4) | 28.2 (3.5) |
| By 3% | 34.7 (0.3) | 30.7 (0.7) |
| By 30 over the trainer's frauds times the number of trainers, at most 3% | 35.7 (0.3) | 30.8 (1.3) |

So weight decay removes the decline, but **no count can set its strength.** With the last row, `issuers` with 20,000 records at each of 100 trainers ends at 37% of central instead of 93%, and with 12 trainers at 91% instead of 115%.
Its frauds are as few, and need the capacity. A strength that follows the loss on held-out frauds is the next thing to try.
