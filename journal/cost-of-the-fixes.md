# What the fixes of release 0.7.0 cost

`python -m benchmarks.store_load run DIR --parameter-count 50000000 --rate 42 --duration 45 --process-count 6`: five replicas and 1,200
identities on one idle machine with 32 AMD EPYC cores. Release 0.6.0 (2b686d0) and 952eb05 ran alternately, three times each. No run broke a promise.

| | 0.6.0 | 952eb05 |
|---|---|---|
| Merged updates/s, of 42 offered | 43.3, 40.9, 38.3 | 44.5, 40.7, 38.5 |
| Acknowledgement p99, in seconds | 0.32, 0.32, 0.31 | 0.66, 0.26, 0.32 |
| The same in the worst 5 s | 0.39, 0.39, 0.36 | 0.68, 0.31, 2.43 |
| Seal to commit, in seconds | 1.39, 1.30, 1.23 | 1.68, 1.44, 2.82 |
| Cores per replica: API | 0.57, 0.50, 0.48 | 0.61, 0.55, 0.62 |
| Step | 0.13, 0.09, 0.09 | 0.17, 0.16, 0.17 |
| etcd | 0.19, 0.18, 0.17 | 0.21, 0.20, 0.21 |
| CPU seconds of the whole run | 553, 487, 461 | 568, 535, 561 |

The third run of 952eb05 waited 80 s in all for the host's CPUs, against about 1 s in the others, so its latencies may be the machine's. Each run's measured
window holds one version, so the seal times are single samples. The runs do not separate the fixes, and say nothing about saturation. The costs in
availability and learning are in each bug's file under [bugs/](bugs).

## The step and the SDK

`python -m benchmarks.step --parameter-counts 50000000 --repeat-count 3` and `python -m benchmarks.sdk_overhead --round-count 6`, on the same kind of machine.
Release 0.6.0 and 626dcb8 ran alternately, three times each. Each figure is one run's median, in seconds.

| | 0.6.0 | 626dcb8 |
|---|---|---|
| Step of 480 updates on one core: `trained` | 1.32, 1.36, 1.43 | 4.72, 4.76, 4.65 |
| `uniform` | 2.28, 2.32, 2.41 | 9.50, 9.57, 9.37 |
| `dense` | 3.37, 3.41, 3.48 | 3.83, 3.87, 3.90 |
| `submit()` | 0.133, 0.131, 0.138 | 0.154, 0.153, 0.144 |
| The SDK's other three parts of a round | 0.14, 0.15, 0.15 | 0.14, 0.14, 0.14 |

The SDK adds 2.3 models of memory in both. The step's cost is the [bound on rare entries](bugs/attackers-outvote-one-bank.md), which decodes each lookup table
again. It came after the store's runs above, and then [moved into C](bugs/rare-entry-bound-slows-the-step.md). Measured in the same way, on a slower machine:

| | 0.6.0 | 64d5ca4 |
|---|---|---|
| `trained` | 1.74, 1.59, 1.79 | 2.32, 2.19, 2.02 |
| `uniform` | 2.96, 2.70, 2.97 | 5.33, 4.35, 5.23 |

## At the release

Release 0.6.0 and e8d0d89 ran alternately, three times each, on the same kind of machine. Later commits change neither the rule nor the path of an update.

| | 0.6.0 | e8d0d89 |
|---|---|---|
| Step in seconds, with the three workloads at once: `trained` | 1.34, 1.35, 1.34 | 2.74, 2.31, 2.30 |
| `uniform` | 2.63, 2.41, 2.33 | 4.23, 3.95, 4.05 |
| `dense` | 3.81, 3.74, 3.40 | 5.24, 3.86, 3.88 |
| A version's record, in KB | 31.7 | 40.3 |
| `store_load` as above with `--rate 100`: merged updates/s | 66.7, 95.0, 102.6 | 92.5, 96.0, 93.9 |
| Acknowledgement p99, in seconds | 23.5, 8.1, 8.6 | 9.6, 6.5, 11.7 |
| Median seal to commit, in seconds | 3.6, 3.1, 2.8 | 3.8, 4.2, 3.9 |
| The peers' `volary` trial: seconds to hold the target, seed 1 | 7.1, 7.2, 7.4 | 9.0, 12.8, 8.8 |
| Seed 2 | 7.1, 8.8, 8.7 | 11.7, 11.2, 12.6 |
| Seed 3 | 7.3, 7.6, 7.3 | 12.6, 12.6, 10.1 |
| Cores that one such trial uses | 3.2 to 3.7 | 3.8 to 3.9 |

No load run broke a promise. Each holds only 3 to 6 versions, so its rate is coarse. The trials used `benchmarks/peers/1m.toml` with `duration_seconds = 45` and `--jobs 3`.
Their final AUPRC was 0.3 to 1.2 points below release 0.6.0's. Flower and APPFL were not run again.
