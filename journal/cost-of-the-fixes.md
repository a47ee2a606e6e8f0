# What the fixes of release 0.7.0 cost the store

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
