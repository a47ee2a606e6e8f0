# The figures of release 0.9.0, measured again

Five sections of [the manual](../docs/performance.md) still had the figures of release 0.8.0. This entry has every run that replaced them, and the old figures that no other entry holds. The manual has the commands.

## Simulated learning

The runs of Volary and of the PyTorch loops are of 2b0aa389, and the baselines of 2af5b2e7. Swapping, which those commits still had, needs a holdout, and these trainers have none.
After its removal (45e02d27), the `issuers` run with record counts gave the same figures. Where a cell has two values, they are without and with record counts.

| Seed 9910, 100 trainers | Holds 80%, s | Share of central, % | Banks at 80% of central, % | Slow trainers' weight: mean; lowest | Published for 0.8.0 |
|---|---|---|---|---|---|
| `payments` | 49, 40 | 98.5, 100.2 | 100, 100 | 0.94, 0.91; 0.83, 0.81 | 50, 44 s; 98.4%, 99.6% |
| `issuers` | 666, 607 | 86.7, 88.9 | 84, 88 | 0.93, 0.94; 0.83, 0.83 | 519, 405 s; 89.6%, 93.0% |

| `--algorithm`, with the default local rate | `payments` 9910 | `issuers` 9910 | Published for 0.8.0: `payments` 900, 901 | `issuers` 900, 901 |
|---|---|---|---|---|
| `fedadam --round-seconds 5 --server-learning-rate 0.01 --momentum 0.5` | 130 s; 93.4% | Never; 74.0% | 268, 251 s; 87%, 91% | Never; 73%, 77% |
| `fedadam --round-seconds 30 --server-learning-rate 0.03 --momentum 0.5` | 188 s; 91.0% | Never; 69.0% | 420, 359 s; 87%, 91% | Never; 71%, 72% |
| `fedbuff --server-learning-rate 1` | 655 s; 86.0% | Never; 59.2% | Never; 80%, 75% | Never; 60%, 69% |

**On the same seed, Volary's lead over FedAdam on `payments` is about 3 times, and not the 5 that the figures of different seeds suggested.**
With seed 900, central was 75.4 and 59.0 AUPRC points, and untuned LightGBM on the pool 72.9 and 50.6. LightGBM was not run again.

| PyTorch loop | Central | Holds 80% | Share of central | Published for 0.8.0 |
|---|---|---|---|---|
| `mlp`, 9945 | 72.1 | Never | 76.8%, 79.1% | 76.4%, 78.6% |
| `residual`, 9945, with counts | 75.0 | 770 s | 81.3% | 677 s; 81.9% |
| `gru`, 9945, with counts | 71.2 | Never | 78.9% | 298 s; 88.6% on seed 940, which had been used for tuning |
| `mlp`, 9946, 100 trainers, without counts | 76.5 | Never | 75.7%, with a largest fall of 0.9 | 70.6% |

## The loss on `issuers`

Release 0.8.0 (df263645) ran again with an empty cache. Its streams and its central model's AUPRCs were the same bytes as this release's, so the loss is real.
Its own figures were 1.2 to 1.5 points below the published ones, which are from another machine; the cause of that was not examined. Two constants then separated the rule from the trainer's [longer first updates](first-updates.md):
`testbed.simulator.chain.RULE_VERSION=8` and `fraud.training.update.MAX_LENGTH_FACTOR=1.0`.

| Data, seed | Rule version | Length factor | Holds 80%, s | Share of central, % | Recall on slow banks' patterns, % | Lowest slow weight |
|---|---|---|---|---|---|---|
| `issuers`, 9910 | Release 0.8.0 | 1 | 532, 414 | 88.4, 91.5 | 80, 79 | 0.99, 0.99 |
| | 9 | 1 | 505, 412 | 89.5, 92.0 | 76, 77 | 0.91, 0.82 |
| | 8 | 3 | 785, 701 | 86.3, 87.5 | 79, 73 | 0.98, 0.99 |
| | 9 | 3, the default | 666, 607 | 86.7, 88.9 | 74, 72 | 0.83, 0.83 |
| `issuers`, 9911, with counts | 9 | 1 | 198 | 95.7 | 87 | 0.90 |
| | 9 | 3 | 204 | 94.7 | 86 | 0.87 |
| `payments`, 9910 | 9 | 1 | 49, 44 | 98.9, 99.7 | 94, 94 | 0.97, 0.93 |
| | 9 | 3 | 49, 40 | 98.5, 100.2 | 93, 94 | 0.83, 0.81 |

**The longer first updates cause the loss, and not rule version 9.** They end at version 50, yet cost 1 to 3 points at version 777, and gain at most 4 s at this size. Rule version 9 causes the slow trainers' lower weight.
The default stays, since its gain was measured with 1,200 trainers, and the figures of real processes were measured with it. A factor that starts at a larger roster was not tried.

## Age

One run at 2af5b2e7 on two cores, at a load average of 75 on 32 cores. Other benchmarks shared the two cores during the first audit. [The archive's entry](archive.md#results) has release 0.8.0.

| | Seconds | CPU seconds | Memory, MB |
|---|---|---|---|
| Restart until it votes | 5.0, 7.1 | 3.4, 4.5 | 209, 233 |
| Rejoin until it votes | 77.8, 45.5 | 64.1, 37.5 | 376, 352 |
| First audit, 3,070 versions | 151.2 | 43.7 | |
| Routine audit, 1,150 versions | 19.5 | 12.0 | |

A certified outcome took 0.15 s at the median and 1.18 s at the p99, against 0.14 and 0.8 s published for 0.8.0. The one full segment had 154.8 MB.
