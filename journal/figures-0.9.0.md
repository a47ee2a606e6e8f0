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

## Runs in turn with release 0.8.0

The remaining sections compare efd5a66a with df263645 on machines with 32 virtual AMD EPYC cores. "Steal" is the CPU time that other tenants took. No run of Volary broke a promise.
A first attempt at `store_load` ended at its imports: it needs psutil, which `make install` omits.

## The store

`--payload-cache` held the payloads of 50M parameters between runs.

| 50M parameters, 100 updates/s offered | This release | Release 0.8.0 | Published for 0.8.0 |
|---|---|---|---|
| Merged updates/s | 91.6, 101.2, **33.0** | 90.9, 95.6, 87.1 | 88 to 90 |
| Acknowledgement: median; p99, s | 3.8, 1.8, 14.9; 6.0, 5.0, 26.8 | 4.0, 2.3, 1.5; 16.0, 4.2, 2.8 | p99 4.7 to 5.7 |
| Median seal to first read, s | 3.9, 4.5, 8.2 | 5.8, 4.8, 4.9 | |
| Longest commit gap, s | 6.3, 7.5, 14.9 | 9.6, 7.7, 7.0 | |
| Steal, s | 22, 1, 562 | 79, 0, 2 | |

| 5,000 trainers | Steal, s | Merged/s | Acknowledgement p99 of each 5 s; two replicas die after the fifth |
|---|---|---|---|
| This release | 4 | 246 | 0.4, 1.0, 0.9, 0.9, 0.3; 3.2, 4.0, 2.4, 1.0, 0.6, 0.9 |
| | 0 | 247 | 0.3, 1.1, 1.2, 0.8, 0.3; 2.9, 3.0, 1.9, 1.1, 0.7, 1.0 |
| | 390 | 249 | 0.7, 1.2, 1.3, 1.2, 1.0; 2.9, 3.5, 2.4, 1.0, 0.6, 1.2 |
| Release 0.8.0 | 25 | 254 | 0.4, 0.6, 0.6, 0.7, 0.6; 2.9, 3.5, 3.2, 1.5, 1.0, 0.9 |
| | 0 | 250 | 0.3, 0.6, 0.8, 0.6, 0.3; 3.0, 2.6, 1.2, 0.7, 0.4, 0.8 |
| | 0 | 253 | 0.3, 0.5, 0.6, 0.6, 0.3; 2.9, 3.2, 1.3, 1.0, 0.6, 0.8 |

**With 5,000 trainers, the p99 before the failure is higher in every run, also without steal, and misses its target of 1 s.** The cause was not examined. The manual had 0.3 to 0.9 s for 0.8.0, a peak of 3.2 to 4.4 s, 20 s until normal, and gaps of 10 to 12 s.

## The SDK

`sdk_overhead` on three cores. The two releases ran at the same time, beside a package installation. Seconds are medians of ten rounds.

| | Submit | Lookahead | Rebase | Added memory, models |
|---|---|---|---|---|
| This release | 0.114, 0.119, 0.112 | 0.055, 0.052, 0.047 | 0.068, 0.059, 0.051 | 2.56, 2.51, 2.46 |
| Release 0.8.0 | 0.166, 0.149, 0.135 | 0.067, 0.052, 0.059 | 0.066, 0.065, 0.052 | 2.45, 2.44, 2.39 |
| 2af5b2e7, at a load average of about 40 on 32 cores | 0.138, 0.159, 0.163 | 0.046, 0.064, 0.045 | 0.056, 0.042, 0.034 | 2.71, 2.58, 2.56 |

## Flower and APPFL

Seeds 9942, 9943 and 9944. A seed's trials ran at the same time on five cores each, and release 0.8.0's two in a run of their own. Steal was 29, 209 and 50 s, and 3, 3 and 1 s for 0.8.0. [The peers' entry](peers.md#release-080) has the earlier runs.

| | Holds 80%, s | With sign flippers | Final AUPRC | With sign flippers | Updates/s |
|---|---|---|---|---|---|
| This release | 9.7, 10.8, 8.3 | 11.3, 13.3, 9.1 | 0.794, 0.755, 0.788 | 0.795, 0.739, 0.775 | 24 to 26 |
| Release 0.8.0 | 17.3, 14.7, 12.8 | 17.8, 14.6, 14.7 | 0.785, 0.755, 0.784 | 0.778, 0.735, 0.766 | 18 to 19 |
| Flower | 47.4, 22.0, 22.9 | 83.7, 27.0, 43.2 | 0.695, 0.677, 0.684 | 0.647, 0.675, 0.667 | 4.7 to 5.5 |
| APPFL | 27.8, 29.0, 28.9 | | 0.712, 0.672, 0.721 | | 8.7 to 12.3 |

By first crossings (Flower 35.3, 22.0 and 22.9 s, APPFL 25.1, 18.9 and 16.5 s), the lead without attackers is 2.6, 1.75 and 2.0 times.

## Acknowledgements with 60 trainers

The p99 of `time_to_target.toml` [had risen in some runs](full-size-faults.md#the-cost-of-those-fixes-with-60-trainers). These runs took 60 s. The first two rows are of 2b0aa389, with three scenarios at once on a quiet machine.
The last row ran on seven cores beside the trials above, on seeds 4411 to 4413, with a test bed that was patched to exclude etcd's leader.

| Killed replica | This release: p99, s | Release 0.8.0 |
|---|---|---|
| etcd's leader | 1.09, 0.95, 1.00; the slowest 1.6 to 1.8 | 0.84, 1.06, 1.01; the slowest 1.2 to 1.5 |
| A random one, whose role was not recorded | 0.22, 0.27, 0.27, 0.46, 1.24, 1.26 | 0.19 to 0.23 in all six |
| A follower | 0.39, 0.62, 0.30 | 0.28, 0.30, 0.31 |

In the three slow runs of the second row, nearly all slow acknowledgements were submitted within 2 s of the kill. With a follower, only 1, 12 and 1 of those took over 0.4 s, and none over 0.7 s.
**So a p99 of about 1 s probably means that the leader was killed, in either release.** The smaller difference in the last row is not attributed: this release acknowledged a third more updates, beside three more trials and with more steal.
It held 80% after 9.1, 9.1 and 8.4 s there, against 14.3, 13.6 and 12.8 s.
