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
