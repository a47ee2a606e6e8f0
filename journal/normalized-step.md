# The normalized step of rule version 8

## Problem

Rule version 7 moved the model by 1.2 to 3 mean updates per round. Banks' updates mostly cancel, so the mean is long in the first rounds,
which limits the rate, and then falls to the typical update over the square root of the buffer size. The larger the consortium, the
shorter its steps were. On [streams](stream-benchmark.md), 0.7.0 reached 73% to 92% of central in 30 minutes.

## Options

Simulated with a floating-point prototype without the filter's penalties: 100 honest trainers, `payments` seed 1 (the tuning seed), the
[reference trainer's update](local-update.md) every 5 s. Seconds to hold 80% of central, and the share of central at 300 s; one run each.

| Step | Seconds | Share |
|---|---|---|
| The mean, flattened up to 5 times, at the better of two rates | 150 | 91.8% |
| The same, flattened up to 30 times | 144 | 94.4% |
| **That, with each tensor scaled to the updates' norm** | 71 | 96.9% |
| The same with equal step sizes per weight in all tensors, which the reference trainer now supplies | 48 | 97.4% |
| The last without flattening | 92 | 92.6% |
| The last, flattened up to 5 or 100 times | 77, 49 | 95.5%, 97.4% |
| The last, with table entries divided by their contributors | 45 | 97.2% |
| The last without clipping | 47 | 97.4% |
| The last with record weights that are linear and uncapped | 59 | 96.5% |
| The last with weights by fraud count | 49 | 97.3% |

Dividing by contributors was deleted: it gained a few seconds, and amplifies the rows that attackers alone write.

With plain gradients as updates (160 s, 88.7%), these did not pay:

| Change | Seconds | Share |
|---|---|---|
| Momentum 0.5 or 0.75 | 261, never | 83.7%, 78.5% |
| Nesterov momentum 0.7 | 181 | 87.7% |
| Trainers work one step ahead | 257 | 83.4% |
| A second moment per table row, which needs state of the model's size | 160 | 89.5% |
| No boost | 174 | 87.9% |

**Flattening depends on the buffer size.** In the product's simulator with 16 updates per buffer and small data, a limit of 30 was a point below
a limit of 5. With 40 updates and few local steps, 6 to 30 were alike. The limit is now 1.5 times the square root of the buffer size.

**Without an honest majority the mean is never lengthened.** The first version did, and a test showed an entry moving by 0.14 where the bound is 0.1.

The step is still shardable: the merged tensor's norm is one more sum over coordinate ranges. At 50M parameters and 480 updates it takes
2.7 to 3.3 s, against 2.6 to 3.3 s for rule version 7.

## The rate: learning against attacks

Faster learning also reaches the attackers' equilibria sooner. The first schedule fell from 2.5 to 0.3, halfway after 30 rounds.
The product's simulator, 100 trainers with small data, whole banks as attackers, AUPRC at 400 s (34.7 with the attackers removed):

| Schedule | `label_flip` | `false_positives` | `broad_backdoor` |
|---|---|---|---|
| To 0.3, halfway after 30 rounds | 26.7 | 13.6 | 22.3 |
| **To 0.1, halfway after 15 rounds** | 34.9 | 31.1 | 23.1 |

The second costs under 1.5% of central on `payments` streams. Measured afterwards, it costs `issuers` 3% to 5% (84% and 86% at 30 minutes, instead of 89% twice).
A new pattern after 25 minutes is learned alike (recall 84 against 85, and 84 under 0.7.0). **The slower schedule is the first thing to restore
once the filter holds against whole banks.**

Some attacks remain worse than under 0.7.0. When the attackers are one large bank, `false_positives` ends at a pooled 30.4 against 55.6. The loss is on
that bank's own records. It is the same with rule version 7 and the new trainer (32.1), and without rescaling (26.0), so the step is not the cause.
The likely one: honest table updates of 0.7.0 shrank with the passes over the frauds, and the attackers' budget for the table with them.
A tenth of today's table norm only delays the loss (35.7).

## Unchanged PyTorch loops

A prototype of `mlp` with AdamW, 24 trainers, `payments` seed 1, share of central at 300 s:

| Steps per update, change | Share |
|---|---|
| 50, every 25 s, with the optimizer of rule version 7 | 69.2% |
| 10, every 5 s | 74.0% |
| 80 | 83.0% |
| 320 | 82.8% |
| 80, at ten times the local rate | 83.1% |
| 80, `residual` | 83.2% |
| 80, with a control variate that `synchronize()` could apply (first schedule, three server rates) | -2.1 to +2.7 |
| 10, with one second moment per tensor (server rate 8) | +3.9 |
| 10, without Adam's momentum (server rate 8) | +1.8 |
| 80, with BatchNorm frozen after 30 s and an offset for the bank's fraud rate | +2.0 |

More steps are no longer worse, but gain nothing beyond about 80. The control variate did not earn its dense vector. The three changes that help are
all in the user's optimizer or loss, so the target of 95% is missed.

## Upgrade

Models and rule states of 0.7.0 were continued for 300 s in the simulator. After 1,500 s of training, the largest fall was 0.0 points on a `payments`
stream (72.6 to 73.4) and 0.5 on `rules`. A model after only 200 s fell by 1.2 points and was 4 points higher 3 minutes later.

## Results on held-out data

[Performance](../docs/performance.md) has them. FedAdam's settings are the best of 13 on `payments` seed 1 with 24 trainers (rate 0.03 with 30 s rounds, 0.01 with
5 s rounds, momentum 0.5), and FedBuff's the best of 7 (rate 1, equal weights). Their clients run plain SGD on the same loss, with free, dense transfers.
