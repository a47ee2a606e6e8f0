# Delay compensation: rebasing local work

## Problem

With a fixed server rate the sparse rule was no faster than dense FedBuff at its best rate, and the target was twice as
fast. Both were limited by the same thing. Local training fully corrects a few sharp directions, chiefly the mean logit.
Every trainer sends that correction, it arrives one to two rounds late, and above a gain of about 1.5 per round the
model oscillates. The flat directions, where the learning happens, could take a far larger step.

A *round* is the time in which a typical trainer sends one update. The *gain* is the step per round, in mean updates.

## Options

Exploratory virtual-time simulation in floating point: reference model at 100k parameters, `clusters` data, 60
trainers, K = 24, 3,000 updates, local SGD at 0.3, one seed. AUPRC x 100 after 6%, 15% and 100% of the run; central
training reaches 76.5.

| Option | Gain | 6% | 15% | End | Verdict |
|---|---|---|---|---|---|
| Dense FedBuff, rate 1 (1.5 oscillates) | | 37 | 52 | 69.1 | Reference |
| Sparse mean | 1.5 | 36 | 51 | 69.5 | |
| Sparse mean | 3 | 9 | 35 | 52.4 | Oscillates |
| Send only 30% of the first 3 local steps | 3 | 14 | 37 | 51.6 | Balanced accuracy falls 19 points at any gain: the fixed point moves |
| **Rebase** | 1.5 | 38 | 52 | 69.7 | No gain by itself |
| **Rebase** | 3 | 46 | 63 | 71.4 | Stable |
| Rebase | 6 | 40 | 54 | 73.5 | Oscillates, recovers late |
| Rebase, contributor floor 0.25 | 3 | 54 | 65 | 72.0 | Chosen |

Rebasing means that a trainer adds each new delta to its local parameters and keeps training. Its remaining local steps
undo the part of its work that other trainers have merged meanwhile, so the correction is fresh when it is sent. It costs
nothing on the wire, because trainers follow the chain anyway. A second generator, with an XOR-like structure and local
SGD at 0.1, agreed: after 15% of the run 17 without rebasing and 37 with it, at gain 4.

Tried and dropped, in other configurations of the same simulation:

| Option | Result |
|---|---|
| Whiten the buffer: weights (G + λI)⁻¹1 from the Gram matrix of cosines | At K = 96, λ = 1 moves the best gain from 4 to 16 with the same curve (41.6 against 43.4). It damps the signal as much as the oscillation, and needs negative weights |
| Start local training from the model plus the residual | 4 to 9 points lower at the end: more client drift |
| Start from the model minus the trainer's average update (midpoint correction of client drift) | Within 1.5 points; balanced accuracy 3 to 6 higher; slower early; one more model-sized vector |
| Control variate from the trainer's own average update | 1 to 2 points higher at gain 1.5, unstable at gain 3; one more model-sized vector |
| Residual decay 0, 0.5, 0.75, 0.9, 1 | 58.5, 62.2, 63.8, 65.0, 65.3: 0.9 stays |
| Local SGD rate 0.1, 0.3, 0.6 | 68.1 and 71.1 for the first two; 0.6 adds another 3. Sharp directions are already saturated, so a higher local rate speeds up only the flat ones. The default became 0.4, and later 0.8 |

## In the product

`benchmarks/simulation_sweep.py` with its defaults (100 trainers), seed 0, first version of the rule; seconds to reach and
hold an AUPRC of 62, which is 79% of central:

| | Seconds | Final AUPRC |
|---|---|---|
| Dense FedBuff, rates 0.75, 1, 1.5, 2 | 616, 486, 992, never | 70.6, 71.9, 72.0, 47.8 |
| Default rule, `is_rebasing=false` | 292 | 74.8 |
| Default rule | 118 | 76.7 |

The final rule, mean of seeds 4 and 5, which were not used for tuning:

| | 100 trainers: seconds | Final AUPRC | 30 trainers: seconds | Final AUPRC |
|---|---|---|---|---|
| Dense FedBuff, best of rates 0.75, 1, 1.25 | 474 | 73.1 | 537 | 70.3 |
| Default rule, `is_rebasing=false` | 280 | 74.6 | 335 | 71.2 |
| Default rule, local rate 0.4 | 278 | 73.3 | 331 | 68.9 |
| Default rule, local rate 0.8 | 131 | 74.9 | 210 | 71.6 |

Dense FedBuff uses the local rate of 0.8 too. Without rebasing the rule is 1.6 to 1.7 times as fast as FedBuff, so it
meets the target of 2 only with rebasing. A local rate of 1.0 was slightly faster again, but on the ULB data the worst
seed under attack then lost 3.4 points mid-run, against 1.6 at 0.4.
