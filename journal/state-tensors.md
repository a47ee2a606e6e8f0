# State tensors

**Problem.** BatchNorm statistics made up 95% of an update's norm early in training, and were later left out by the
selection of the largest entries. They were also rebased and fed back as work, although each is an estimate that
replaces the previous one.

**Decision.** An update carries the local value minus that of the trainer's newest version, with no residual. These
entries get up to a quarter of the update before weights are selected. The step divides each by 1 + 3 × staleness, [clips](bugs/shifted-state-tensors.md)
each value and each tensor's norm, and takes the weighted mean.

AUPRC of `mlp` on `payments` in the simulator, with 60 trainers and no attackers, for seeds 1 and 2:

| Merge | 50 s | 200 s | 540 to 600 s |
|---|---|---|---|
| Accumulated work, plain mean | 0.099, 0.179 | 0.308, 0.458 | 0.341, 0.479 |
| Values, clipped, rate 0.1 | 0.079, 0.160 | 0.263, 0.411 | 0.325, 0.457 |
| Rate 0.25 | 0.088, 0.216 | 0.302, 0.457 | 0.343, 0.484 |
| Rate 1 | 0.100, 0.209 | 0.313, 0.470 | 0.342, 0.482 |
| Rate 1 / (1 + 3 × staleness), chosen | 0.101, 0.225 | 0.316, 0.467 | 0.338, 0.480 |

The guess that statistics should lag like the averaged weights was wrong: a low rate only delays them. The chosen rate
equals rate 1 within noise, and cannot oscillate when updates are old. The gain of the design is the bound against
attackers; the final AUPRC is unchanged.
