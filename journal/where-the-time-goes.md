# Where the time goes

The question: which phase of the main job takes the time to 80% of central, and how far is that from the hardware's limit?
The 1,200 trainers need over 1 TB of memory, so one machine cannot answer it.

## Method

`scenarios/full_size.toml`, seed 9950, on 54 virtual machines of 8 cores: five replicas, six storage nodes, one observer, and 42 machines for the 1,200 trainers
of 300 banks. Links have 2 to 1,000 Mbps, and round trips 60 ms to the banks and about 2 ms within the store. The model has 50M parameters and 128 hidden units.
A replica is killed at 45 s, 60 trainers at 70 s and a storage node at 95 s, each for 30 s. The machines' speeds differ by up to a factor of 2, and a tunnel on the same cores carries their traffic.

`volary testbed times DIR` prints the figures, and [docs/testbed.md](../docs/testbed.md#where-the-time-goes) defines them. They cover the run up to the target.
"Done" counts from a version's seal: the time at which 50%, 90% and all of its participants had finished the phase, as the median over the versions. For the start it counts from the run's start.

Central is 0.718 with the test bed's default rate, so the target is 0.574. It was trained anew, since the model had 896 hidden units when seed 9550 gave 0.731.

### The limit

**For the whole job: 14.4 s.** `python -m benchmarks.yardstick scenarios/full_size.toml --target-auprc 0.574 --step-count 90` trains on the pool with one batch of every trainer per step, 153,600 records,
at the trainers' mean rate of 4.25 steps a second. It holds the target from step 61. Adam's rate of 0.015 was the best of four: 0.025 needed 65 steps, 0.04 over 60, and 0.1 diverged.

**For one version: 0.3 s** at the median link of 43 Mbps, from the end of local work until a bank holds the result. It is counted, not measured:

| Part | Seconds | From |
|---|---|---|
| Encoding | 0.03 | The fused kernel on 50M values |
| Upload | 0.04 | Half a round trip, and 32 KB |
| Seal, 11 rounds of the step, commit | 0.03 | 15 round trips within the store |
| The step's arithmetic | 0.09 | 1.5 s on one core, in three copies, on the storage nodes' 48 cores |
| Delivery | 0.13 | Half a round trip, and a delta of 0.52 MB |

A bank at 2 Mbps needs 2.1 s for that delta, and 0.5 s to upload the updates of four trainers. So versions of this size cannot follow each other within 2.1 s unless that bank falls behind.

## Commit d0c1b2db, with 10% sign flippers

**197 s and 47 versions, or 13.7 times the limit.** A version takes 4.2 s. From encoding to a bank's copy of the model, the median phases sum to 4.2 s, 13 times their limit.

| Phase, in seconds | 50% done | 90% done | Last done | Median | p99 | Why the last were last |
|---|---|---|---|---|---|---|
| Start, until the first acknowledgement | 1.73 | 2.45 | 3.96 | 1.73 | 3.48 | More work: 83% of the slowest tenth are attackers, which encode twice |
| Local work | -2.00 | -0.60 | -0.13 | 9.84 | 10.57 | The submit interval of 9.6 s ends it for nearly all |
| Encode | -1.57 | -0.36 | -0.02 | 0.16 | 2.48 | More work: 90% are attackers. Honest trainers take 0.14 s, and 1.25 s at p99 |
| Upload and acknowledgement | -1.32 | -0.09 | 0.21 | 0.26 | 1.10 | Slow links, 10 Mbps at the median. Of the slowest 1%, 78% are in the first 10 s; the very last were killed |
| Wait for the seal | 0 | 0 | 0 | 1.21 | 6.86 | Waiting for others: the first of the K = 480 updates after a burst |
| Step | 1.42 | 1.46 | 1.48 | 1.44 | 2.44 | A slower machine: those replicas lost 26% of their CPU time to other tenants, against 13% |
| Certify and commit | 1.60 | 1.60 | 1.60 | 0.12 | 0.23 | The same: 29% against 21% |
| Delivery of the head | 1.82 | 2.03 | 2.34 | 0.18 | 1.05 | A fault: 74% of the slowest 1% are killed trainers |
| Delivery of the delta | 2.46 | 3.51 | 5.78 | 0.79 | 3.41 | Slow links, 3 Mbps at the median |
| Apply, in the training loop | 4.47 | 9.63 | 13.91 | 1.79 | 9.56 | Slow trainers (81%) and attackers (19%) load a version only before their next steps, so no step is on an older one |

| Share of the time | Cores | Computing | On disk | Sending | Receiving | Waiting, and for what |
|---|---|---|---|---|---|---|
| Honest trainer | 0.06 | 6% | 0% | 2% | 9% | The loop sleeps 95% to keep its step rate, and never waits for an outcome. It encodes 2.3%, trains 1.1%, loads 0.8%, and hashes 1.1% for the test bed |
| Attacker | 0.29 | 27% | 0% | 2% | 9% | 75% for its outcome |
| Replica | 1.28 | 74% | 11% | 2% | 3% | 59% of the time no buffer is sealed, because K updates are missing. The event loop is 44% busy |
| Storage node | 0.93 | 55% | 14% | 9% | 4% | The same. The event loop is 24% busy |

The machines mostly waited, so the three largest avoidable costs are in coordination and in the rule:

1. **The submit interval.** It assumes updates of 0.55 MB, but an honest one has 32 KB. The store could commit every 1.6 s, and gets a buffer every 4.2 s.
2. **The attackers kept 73% of their weight** until the target. They had 3% at version 3, 75 to 90% from version 5 to 41, and under 20% only from version 57.
3. **The trainers kept their common phase for 150 s.** All submitted in the first 2 s, and each timer counts from the last update. Versions came in pairs every 10 s, both from the same base.
