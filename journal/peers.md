# Comparing with Flower and APPFL

The targets were a time to target of at most 1/2 of the best peer's at 1M parameters, and 1/20 at 50M. A ratio against
an untuned peer says little: Flower with its defaults ends 120 s at AUPRC 0.155, and the same package, tuned, holds
0.647 from 59 s. So most of the work was tuning. [benchmarks/peers/README.md](../benchmarks/peers/README.md) has the
commands and lists what favours each side. All runs are on virtual machines with 8 AMD EPYC cores and 32 GiB, except
the 50M sweep's run with a local rate of 0.6, which shared a loaded 32-core machine.

## Method

- The peers' clients run the test bed's optimizer, data, plans and attackers, in its namespaces. Only the transport and
  the server differ.
- The simulator was not used to select values. It has no link model, and the links decide which clients are useful.
- Settings were tuned on seed 0 and measured on seeds 1 to 3. Every sweep run is in [peers-sweeps/](peers-sweeps/): 98
  peer settings at 1M, 7 at 50M, and 45 on a scaled copy of the 50M scenario. Small runs shared a machine, 3 to 6 at a
  time.
- The sweep is noisy. One APPFL setting ran twice, and held the target from 71 s and from 102 s, with first crossings
  at 59 s and 62 s. One dip decides the time, so the first crossing is recorded too.
- The main benchmark's attackers skip their work period to join every buffer. With `--attack none` they would be 6
  honest trainers of unlimited speed, for Volary alone. Here attackers have the shortest period, and a run without an
  attack has none.

## Tuning at 1M, seed 0

The target is 0.647. Rows without a time give the AUPRC over the last fifth of 120 s. Each row changes the row above,
unless it names another.

| Flower | Result |
|---|---|
| Defaults: all 60 clients | 0.155: a round waits for the slowest |
| Round timeout of 5 s, server rate 2 | 0.396; 0.376 with a client fraction of 0.2. Rounds stay long: the timeout starts after the model is sent |
| Instead, the 25 clients that finish in 4.2 s, with partial work after 3 s; server rate 1 | 0.486 |
| Server rate 2 | 0.583; 0.308 at rate 3 |
| Server momentum 0.5 | 120 s |
| Local rate 0.8 instead of 0.4 | 92 s |
| Local rate 1.4 | 88 s |
| Momentum 0.7, and the 30 clients that finish in 5.5 s (chosen) | 59 s |

| APPFL | Result |
|---|---|
| K = 12, a version adds the mean update | 0.614 |
| Lossless upload compression | 115 s; 12.1 updates/s instead of 10.5 |
| Local rate 0.8 | 83 s. K = 6: 118 s; K = 24: 117 s; server rate 2: 0.454 |
| Local rate 1.4, no staleness discount, server rate 0.6 (chosen) | 72 s, first crossing at 49 s |

Dropping slow clients, partial work and longer local work gave APPFL nothing at 1M.

Under `sign_flip` the mean fails in both (0.01), and APPFL has no other rule. Flower's trimmed mean reached 0.22 and
its median 0.36 in 130 s; probably both discard the rare embedding rows, which few clients change. Multi-Krum that
drops 15% reached 0.63, and 0.55 when it drops 25%. With more clients and a local rate of 1.4 it held the target from
83 s.

## Tuning at 50M

A run takes 10 to 15 minutes and most of a machine's memory. `50m-scaled.toml` has the same ratio of transfer to work
with a 1M model, at 10 times the speed. It ignores the server's CPU time, so its update rate is 13 to 31% too high.

The first guess was to keep only the fastest links. That was wrong: with 3 to 6 of the 10 banks, all 33 settings stayed
below 0.60, against a target of 0.638. Adding the other banks, or more trainers of each, reached it. Flower cannot do that, because
one round with a 16 Mbit/s bank takes 200 s. At full size, APPFL's best setting held the target from 475 s on seed 0,
and its second from 555 s. Flower ended 600 s at 0.59.

## Results

Seconds to reach and hold the target, on seeds 1, 2 and 3. For each seed, the systems ran in turn on one machine.
Volary ran before the peers at c9d7e5b, and after them at 80f1a6f, which has the final rule and a local rate of 0.8.

| System | 1M | 1M, `sign_flip` | 50M | 50M, `sign_flip` |
|---|---|---|---|---|
| Volary, 80f1a6f | 13.4, 18.8, 16.6 | 15.4, 20.5, 17.7 | 50.5, 31.5, 40.4 | 45.1, 83.1, 43.4 |
| Volary, c9d7e5b | 16.7, 26.4, 21.3 | 21.6, 27.0, 23.7 | 49.6, 41.2, 39.5 | 98, 149, 105 |
| Flower | 53.8, 51.1, 36.8 | >180, 178, 50.6 | >900 | >900 |
| APPFL | 42.9, 59.3, 43.2 | >180 | >900 | >300 |
| Volary at 80f1a6f / best peer | 0.31, 0.37, 0.45 | <0.09, 0.12, 0.35 | <1/17, <1/28, <1/22 | <1/19, <1/10, <1/20 |

At 1M the target is met on every seed. By first crossings the ratios are 0.38, 0.38 and 0.47.

At 50M the lower bounds meet 1/20 on two seeds of three without attackers, but the target is not established. APPFL
ended only 0.01 to 0.04 below the target, and first crossed it at 524 s on seed 2. On the seed that it was tuned on,
the ratio is 1/13 (475 s against 37.7 s at fc93b4a). Tuning for each seed would probably give a ratio near that one.
Two things limit the ratio:

- About 10 s of Volary's time pass before version 1, while 30 trainers build and load a 200 MB model on 8 cores.
- 30 trainers produce only 7.5 updates/s, which is 19 times APPFL's 0.4. APPFL compensates with 3 times the local work
  per update. A larger roster would raise Volary's rate, while a peer's server link stops at 0.6 updates/s.

The Flower runs at 50M under attack shared their machines with 1M runs for 6 minutes. Their rate was unchanged, at 0.06
updates/s.

## Rule version 8

`1m.toml`, cut to 60 s, at 2de4f4d6. The peers' clients take plain SGD steps of the current model.

Eight other settings ran on seed 9550, on one core, which starved APPFL and evaluated a version only about every 10 s. That sweep is coarse, and
the earlier settings stayed the best:

| Change | Holds the target |
|---|---|
| Flower, unchanged | 30 s |
| Local rate 0.8; 2.2 | 40 s; 40 s |
| Server rate 1.3; 3 with momentum 0.5 | 40 s; 39 s |
| Partial work after 1.5 s | 40 s |
| APPFL, unchanged | 41 s |
| Local rate 0.8; 2.2 | 57 s; 60 s |
| Server rate 1 | Never |

The measurement had five cores, of which other work took one throughout and a second during the peers' runs. Two or three peer runs shared them.
All peer runs came first, so the systems did not alternate. Each cell has seeds 9551, 9552 and 9553.

| System | Holds the target, s | First reaches it, s | Final AUPRC | Cores |
|---|---|---|---|---|
| Volary | 17.0, 17.2, 17.7 | The same | 0.781, 0.753, 0.788 | 3.2 to 3.4 |
| Flower | 51.2, 24.1, 52.9 | The same | 0.666, 0.708, 0.690 | 0.9 to 1.0 |
| APPFL | 40.1, 20.9, 35.2 | 25.4, 20.9, 22.0 | 0.716, 0.711, 0.715 | 1.6 to 1.7 |
| Volary, `sign_flip` | 18, 21, 18 | 18, 21, 18 | 0.782, 0.742, 0.785 | |
| Flower, `sign_flip`, 90 s | >90, 48.1, 77.1 | 73.0, 48.1, 77.1 | 0.660, 0.687, 0.692 | 0.9 to 1.0 |

The ratios to the better peer are 0.42, 0.82 and 0.50, so the target of 1/2 is missed on one seed and barely reached on another. By first crossings they are 0.67 to 0.82.
Volary's first version takes 5 to 6 s, while 60 trainers start on four cores. Neither streams nor 50M parameters were run.

## Release 0.8.0

`1m.toml` at b31e3810, on untuned seeds, with the peers' settings unchanged. Runs took 60 s, and Flower's under attack 90 s. The rows are in the order of the runs, one at a time on five virtual Intel Xeon cores.
The machine's other 27 cores were partly busy. "Other work" is the mean CPU use of unrelated processes on the five cores, sampled every 2 s.

| Seed, target | System | Holds the target, s | First reaches it, s | Final AUPRC | Updates/s | Cores | Other work, cores |
|---|---|---|---|---|---|---|---|
| 9942, 0.644 | Volary | 16.2 | 16.2 | 0.784 | 17.7 | 3.9 | 0.71 |
| | Flower | 47.5 | 29.3 | 0.694 | 4.6 | 0.9 | 0.09 |
| | APPFL | 28.5 | 23.3 | 0.710 | 8.6 | 1.5 | 0.12 |
| 9943, 0.624 | Volary | 13.8 | 13.8 | 0.755 | 18.5 | 3.9 | 0.03 |
| | Flower | 21.7 | 21.7 | 0.679 | 5.6 | 1.1 | 0.07 |
| | APPFL | 53.4 | 17.1 | 0.669 | 12.8 | 1.7 | 0.03 |
| 9944, 0.636 | Volary | 12.3 | 12.3 | 0.785 | 19.0 | 3.7 | 0.01 |
| | Flower | 23.1 | 23.1 | 0.684 | 5.2 | 1.0 | 0.02 |
| | APPFL | 16.5 | 16.5 | 0.716 | 12.5 | 1.8 | 0.07 |
| 9942 | Volary, `sign_flip` | 14.7 | 14.7 | 0.778 | 16.7 | 4.0 | 0.02 |
| | Flower, `sign_flip` | 84.7 | 60.8 | 0.650 | 3.8 | 1.0 | 0.03 |
| 9943 | Volary, `sign_flip` | 15.5 | 15.5 | 0.738 | 17.3 | 3.8 | 0.01 |
| | Flower, `sign_flip` | 35.6 | 35.6 | 0.667 | 4.6 | 1.1 | 0.01 |
| 9944 | Volary, `sign_flip` | 12.9 | 12.9 | 0.772 | 17.0 | 3.7 | 0.01 |
| | Flower, `sign_flip` | 31.0 | 31.0 | 0.661 | 4.2 | 1.0 | 0.01 |

Without attackers the ratios to the better peer are 0.57, 0.64 and 0.75, so **the target of 1/2 is missed on every seed**. By first crossings they are 0.70, 0.81 and 0.75. Under attack they are 0.17, 0.44 and 0.42.

- Volary's times are lower than in the previous section, but so are most of the peers', which had shared their cores there. The seeds differ too, so the two tables do not measure a gain.
- Volary's runs kept 4.3 to 4.8 of the five cores busy, and the peers' at most 2.0. The test bed trains the central baseline beside Volary's run, while the peers read it from a cache. More cores were not tried.
- Flower has only 10 to 12 evaluated versions per run, so its times have a resolution of 6 to 8 s.
- Seeds 9942 to 9944 had peer runs of 2 to 12 s beforehand, which checked the environments and filled that cache. APPFL was not run under attack.

## What the comparison changed in Volary

- At c9d7e5b the 1M ratios were 0.39, 0.52 and 0.58. Both peers gained much from a higher local rate, so it was tried
  on Volary, at 80a3432 on seeds 0, 4, 5 and 6. Rate 0.4 took 32, 20, 22 and 25 s; 0.7 took 17, 18, 18 and 15 s; 1.0
  took 18, 26, 25 and 15 s. The default became 0.8.
- At 50M with K = 12, the rule left `sign_flip` attackers a mean weight of 0.64 to 0.71 at c9d7e5b, and 1.00 at
  fc93b4a. The final rule leaves 0.16 to 0.54, and costs 2 to 5 points of AUPRC at 180 s. At 1M it leaves 0.12.
- A downlink budget 8 times as large did not help at 50M: the first crossing was at 40 s, against 38 s.

## Throughput

8 trainers that do no work, on loopback, one run on each of three machines. Updates/s:

| System | 1M | 50M |
|---|---|---|
| Flower | 48, 78, 53 | 0.21, 0.47, 0.29 |
| APPFL | 33, 57, 43 | 0.34, 0.52, 0.37 |

## Pitfalls

- Flower's server starts at most cores + 4 threads by default, so only 12 clients would work at a time.
- Flower disconnects a client that misses the round timeout, so the client has to connect again.
- APPFL weights an update by `alpha / num_clients`. The trial's `server_learning_rate` is converted accordingly.
- Opacus, which APPFL imports, installs a top-level package named `benchmarks`.
