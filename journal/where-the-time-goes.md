# Where the time goes

The question: which phase of the main job takes the time to 80% of central, and how far is that from the hardware's limit?
The 1,200 trainers need over 1 TB of memory, so one machine cannot answer it.

The [runs with default settings](#with-default-settings) are the newest: 1.4 to 1.6 times the limit. These are the earlier ones:

| Code | Seed | Attack | Holds 80% | Versions until then | Limit | Times the limit | Attackers' mean weight until then |
|---|---|---|---|---|---|---|---|
| [d0c1b2db](#commit-d0c1b2db-with-10-sign-flippers) | 9950 | `sign_flip` | 197 s | 47 | 14.4 s | 13.7 | 0.73 |
| 79459211 with a first form of the [table's limit](table-step.md) | 9950 | `sign_flip` | 56 s | 20 | 14.4 s | 3.9 | 0.10 |
| 3bdd73d3 | 9950 | `sign_flip` | 54 s | 20 | 14.4 s | 3.7 | 0.06 over 100 s |
| [3bdd73d3](#commit-3bdd73d3-with-10-sign-flippers) | 9951 | `sign_flip` | 61 s | 22 | 16.9 s | 3.6 | 0.05 |
| 3bdd73d3 | 9951 | None | 55 s | 21 | 16.9 s | 3.3 | |

Each row is one run. The first guided the changes, so only seed 9951 is fresh. They missed the aim of twice the limit.

## Method

`scenarios/full_size.toml` on 54 virtual machines of 8 cores: five replicas, six storage nodes, one observer, and 42 machines for the 1,200 trainers
of 300 banks. Links have 2 to 1,000 Mbps, and round trips 60 ms to the banks and about 2 ms within the store. The model has 50M parameters and 128 hidden units.
A replica is killed at 45 s, 60 trainers at 70 s and a storage node at 95 s, each for 30 s. The machines' speeds differ by up to a factor of 2, and a tunnel on the same cores carries their traffic.

`volary testbed times DIR` prints the figures, and [docs/testbed.md](../docs/testbed.md#where-the-time-goes) defines them. They cover the run up to the target.
"Done" counts from a version's seal: the time at which 50%, 90% and all of its participants had finished the phase, as the median over the versions. For the start it counts from the run's start.

Central is 0.718 for seed 9950 and 0.742 for 9951, with the test bed's default rate, so the targets are 0.574 and 0.594. The earlier baseline of seed 9550 had 896 hidden units, and was not reused.

### The limit

**For the whole job: 16.9 s,** and 14.4 s for seed 9950. `python -m benchmarks.yardstick scenarios/full_size.toml --target-auprc 0.594 --step-count 110` trains on the pool with one batch of every trainer per step, 153,600 records,
at the trainers' mean rate of 4.25 steps a second. It holds the target from step 72, or 61. Adam's rate of 0.015 was the best that was tried: 0.025 needed 77 and 65 steps,
and on seed 9950, 0.04 needed over 60 and 0.1 diverged. A better optimizer would lower this limit.

**For one version: 0.3 s** at the median link of 43 Mbps, from the end of local work until a bank holds the result. It is counted, not measured:

| Part | Seconds | From |
|---|---|---|
| Encoding | 0.03 | A fused pass over 50M values |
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
| Upload and acknowledgement | -1.32 | -0.09 | 0.21 | 0.26 | 1.10 | Slow links, 10 Mbps at the median. Of the slowest 1%, three quarters are in the first 10 s; the very last were killed |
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

## Commit 3bdd73d3, with 10% sign flippers

**61 s and 22 versions, or 3.6 times the limit.** A version takes 2.8 s. The median phases from encoding to a bank's copy sum to 3.9 s, still 13 times their limit.
The store's machines lost 40% of their CPU time to other tenants, against 8 to 13% in the first run, so the two tables do not show a gain or loss of the store's code.

| Phase, in seconds | 50% done | 90% done | Last done | Median | p99 | Why the last were last |
|---|---|---|---|---|---|---|
| Start, until the first acknowledgement | 2.56 | 3.22 | 5.38 | 2.56 | 3.91 | More work: 82% of the slowest tenth are attackers |
| Local work | -1.72 | -0.60 | -0.19 | 6.20 | 9.61 | The submit interval of 6 s ends it. The interval after the start lasts up to 1.5 times as long |
| Encode | -1.49 | -0.44 | -0.08 | 0.13 | 2.05 | More work: 62% are attackers. Honest trainers take 0.12 s, and 1.6 s at p99 |
| Upload and acknowledgement | -1.02 | 0.02 | 0.35 | 0.44 | 2.11 | Waiting for others: over 90% of the slowest 1% are in the first 10 s, when 1,077 updates arrive within 2 s |
| Wait for the seal | 0 | 0 | 0 | 1.01 | 3.03 | Waiting for others: the first of the K = 480 updates |
| Step | 1.50 | 1.53 | 1.56 | 1.52 | 2.16 | Not found. Their machines lost 41% of their CPU time, against 37% |
| Certify and commit | 1.75 | 1.75 | 1.75 | 0.15 | 0.41 | A slower machine: the last signer's lost 56% on average |
| Delivery of the head | 1.96 | 2.43 | 2.99 | 0.19 | 1.31 | Not found. They are no killed trainers or slow links, and over half of the slowest 1% are between 20 and 30 s |
| Delivery of the delta | 2.43 | 3.04 | 4.13 | 0.48 | 1.87 | Slow links, 3 Mbps at the median, for 0.34 MB |
| Apply, in the training loop | 4.18 | 6.35 | 11.40 | 1.59 | 5.95 | Slow trainers (85%) and attackers (12%), as before |

| Share of the time | Cores | Computing | On disk | Sending | Receiving | Waiting, and for what |
|---|---|---|---|---|---|---|
| Honest trainer | 0.07 | 9% | 0% | 2% | 8% | The loop sleeps 92% to keep its step rate, and never waits for an outcome. It encodes 3.7%, trains 1.6%, loads 1.1%, and hashes 1.5% for the test bed |
| Attacker | 0.25 | 27% | 0% | 3% | 10% | 75% for its outcome |
| Replica | 1.25 | 84% | 31% | 3% | 4% | 34% of the time no buffer is sealed, because K updates are missing. The event loop is 53% busy |
| Storage node | 1.27 | 82% | 36% | 11% | 6% | The same. The event loop is 33% busy |

"Computing" and "on disk" mean that at least one of the node's threads was, so they overlap, and a runnable thread of a descheduled machine counts as computing.

### What changed

The changes went in together, so these runs do not give each one's gain in seconds. [table-step.md](table-step.md) has the simulator's figures for the rule and the interval.

| Change | Its own measure | Before | After |
|---|---|---|---|
| A submit interval of 6 s instead of 9.6 s | Seconds per version, once the trainers are spread | 3.8 | 2.7 |
| A late update restarts the timer with the trainer's random share | Submits in a second, from 10 to 60 s | 0 to 642 | 101 to 266 |
| The filter catches sign flippers in the first descent; a limit on each table row's step | Versions to 80%, seed 9950 | 47 | 20 |

The timer's rule also applies after an outage. After a power loss at all replicas, in the second run, the rate was 38 to 305 a second from the fifth second on.

**Wrong guess:** that the burst of the start was the cost. It gives two versions within 7 s. The cost was that the trainers stayed aligned afterwards.
The burst itself comes from the test bed, whose trainers connect a minute early, and it remains: the times exclude starting the processes and loading the model.

### What stood in the way

- **The number of sequential rounds times their length.** The target takes 22 versions, or about ten updates of each trainer. Twice the limit would need a version every 1.5 s.
- **The step's latency.** From seal to commit takes 1.3 to 1.9 s, depending on the machines, and the next seal waits for the commit. So no interval gives much less than 30 to 40 s.
  The arithmetic is 0.09 s if it is spread over all cores, but its 11 rounds are sequential, and a storage node used 1.3 of its 8 cores on average.
- **The submit interval** is the present limit: no buffer is sealed for 28 to 49% of the time. At 200 updates a second a replica's event loop is 53 to 62% busy, so it could take little more than 300.
- **The slowest banks.** A delta's budget is half of their downlink, so shorter versions have smaller deltas.

The tail is no limit, because no version waits for a particular trainer. In the run of 3bdd73d3 on seed 9950, one machine's disk stalled for 51 s, and 26 trainers spent that time in `submit`
with 100% of the samples on disk. That run was the fastest.

## With default settings

The questions: where does the time go with evaluation, an aggregator and rule 9, how much does each speed change gain there, and does the store carry 250 dense updates a second with two storage nodes down?
A 32-core machine holds about 100 such trainers, so these need separate machines.

The machines are those of [the method](#method), except that the banks have 92 machines of 4 cores, with 13 to 15 trainers each.

### Commit d9a4fa80, before the speed changes

Seed 6101, with a central of 0.769. **The target took 17 versions of 2.9 s: 70.5 s, of which the first 20 s are a mistake of the set-up.** The machines were still generating their data at the start time,
so the store served from 13 s and the median trainer had its first acknowledgement at 22 s instead of 2 s. The phases are not affected, except for the maxima.
The kernel also killed 18 trainers, because all trainers of a machine reach their peak of 1.12 GB together when they evaluate.

| Phase, in seconds | 50% done | 90% done | Last done | Median | p99 | Why the last were last |
|---|---|---|---|---|---|---|
| Local work | -1.76 | -0.62 | -0.24 | 6.27 | 13.35 | The submit interval of 6 s ends it |
| Encode | -1.57 | -0.49 | -0.15 | 0.14 | 2.18 | More work: 61% of the slowest tenth are attackers |
| Upload and acknowledgement | -1.21 | -0.11 | 0.27 | 0.36 | 1.60 | Slower links, 29 Mbps at the median against 45, and attackers, whose updates are four times as large |
| Wait for the seal | 0 | 0 | 0 | 1.17 | 3.87 | Waiting for others: the first of the K = 480 updates |
| Step | 1.48 | 1.73 | 1.80 | 1.48 | 3.86 | Not found. Their machines were no slower |
| Certify and commit | 2.13 | 2.13 | 2.13 | 0.22 | 0.65 | Not found |
| Delivery of the head | 2.32 | 2.90 | 3.43 | 0.20 | 1.28 | Trainers that started late |
| Delivery of the delta | 2.93 | 3.49 | 4.68 | 0.50 | 2.59 | Slow links, 4 Mbps at the median |
| Apply, in the training loop | 4.68 | 6.84 | 10.81 | 1.70 | 6.68 | A paced loop loads a version only before its next steps, so no step is on an older one |

| Share of the time | Cores | Main thread | Computing | On disk | Sending | Receiving | CPU lost to other tenants |
|---|---|---|---|---|---|---|---|
| Honest trainer | 0.10 | 4% | 18% | 1% | 3% | 7% | 8% |
| Attacker | 0.20 | 13% | 27% | 1% | 4% | 9% | 8% |
| Replica | 1.60 | 71% | 92% | 9% | 3% | 4% | 27% |
| Storage node | 0.98 | 28% | 57% | 5% | 8% | 5% | 17% |

An honest loop slept for 88% of the time, and an attacker waited 71% for its outcome. The machines mostly waited, for a chain of latencies: the interval is 6 s because the replicas' event loops
are 71% busy at 170 updates a second, and a shorter one would gain nothing while seal to commit takes 2.1 s. So the step, the commit path and the loop's cost per update must all fall before the interval can.

### Commit 340d6228, half-way

The same seed: **30.4 s and 20 versions, 2.3 times the limit of 13.4 s.** Seal to commit took 0.63 s, and the store acknowledged 330 updates a second. The acknowledgement was now the limit, at 0.46 s and 3.3 s at p99.
One replica's machine lost 73% of its time to other tenants, and 85% of the acknowledgements over 1.2 s had passed through it. Its pollers also had each head up to 15 s late. So storage nodes and trainers now leave a slow replica.
The report listed 65 updates as lost. All were acknowledged in the last second, and the test bed's lookups, one after another, had not reached them when the store stopped 10 s later. It now runs four at a time, and no later run had one.

### Commit 8fbf9d7d, against release 0.8.0

The code that ran lacks only that commit's fix for a false storage node. The seeds are fresh, and the releases ran in turn on the same machines. [docs/performance.md](../docs/performance.md#full-size) has the other figures.

| Seed | Release 0.8.0: holds 80%; versions | Now | Limit | Times the limit |
|---|---|---|---|---|
| 6202 | 73 s; 22 | 24.4 s; 20 | 16.5 s | 1.5 |
| 6203 | 67 s; 24 | 23.7 s; 20 | 16.7 s | 1.4 |
| 6204 | 76 s; 25 | 28.9 s; 22 | 18.1 s | 1.6 |

- Release 0.8.0 filled some machines' disks of 24 GB with its evaluation's files. With seed 6203 that ended 21 trainers, from 67 s on. The other two runs lack those machines' results, so their times are from the observer's output.
- The new run of seed 6204 started while the old one's store still ran. 130 trainers refused its certificate and exited, so 1,070 took part.
- The new runs reach the target before the first fault at 45 s, and the old ones after it. No fault then caused a commit gap over 2.5 s in the new runs.
- The limit uses Adam's rate of 0.015, which was tuned on other seeds. A better optimizer would lower it.

The phases of seed 6203, with those of release 0.8.0 in brackets:

| Phase, in seconds | 50% done | 90% done | Last done | Median | p99 | Why the last were last |
|---|---|---|---|---|---|---|
| Start, until the first acknowledgement | 1.37 | 1.72 | 2.19 | 1.37 (1.40) | 2.15 (3.73) | More work: half of the slowest tenth are attackers |
| Local work | -0.72 | -0.33 | -0.16 | 2.72 (6.23) | 5.49 (12.21) | Slow links, 11 Mbps at the median, which first download their previous result |
| Encode | -0.71 | -0.30 | -0.13 | 0.02 (0.21) | 0.09 (2.78) | Slower machines: 26% of their time lost, against 16% |
| Upload and acknowledgement | -0.34 | 0.01 | 0.20 | 0.33 (0.32) | 1.58 (1.40) | Waiting for others in the first 10 s, when all submit at once. Later the p99 is 0.8 to 1.4 s |
| Wait for the seal | 0 | 0 | 0 | 0.27 (0.94) | 1.31 (3.73) | Waiting for others: the first of the K = 480 updates |
| Step | 0.48 | 0.50 | 0.50 | 0.48 (1.33) | 0.75 (2.00) | Not found |
| Certify and commit | 0.59 | 0.59 | 0.59 | 0.08 (0.16) | 0.13 (0.46) | Not found |
| Delivery of the head | 0.70 | 0.89 | 2.09 | 0.11 (0.23) | 1.15 (4.09) | Slow links, 6 Mbps at the median |
| Delivery of the delta | 0.85 | 1.20 | 4.14 | 0.14 (0.45) | 3.84 (2.38) | Slow links, 5 Mbps at the median |
| Apply, in the training loop | 2.05 | 3.31 | 6.03 | 1.06 (1.66) | 2.99 (7.90) | A paced loop loads a version only before its next steps |

| Share of the time | Cores | Main thread | Computing | On disk | Sending | Receiving | CPU lost to other tenants |
|---|---|---|---|---|---|---|---|
| Honest trainer | 0.06 | 4% | 9% | 0% | 4% | 13% | 16% |
| Attacker | 0.13 | 11% | 15% | 0% | 5% | 11% | 16% |
| Replica | 1.28 | 58% | 79% | 4% | 6% | 6% | 24% |
| Storage node | 1.42 | 42% | 84% | 4% | 19% | 14% | 31% |

An honest loop sleeps for 94% of the time to keep its step rate, and an attacker waits 87% for its outcome. Attackers sent 12% of the updates, against 11%.

Most of the gain is a version of 1.2 s instead of 2.8 s, since the number of versions fell only from 22 to 25 to 20 to 22. No change was run alone at full size. Their own gains are from one machine or the simulator:
[the step](step-speed.md), [its driver](step-driver.md), [the signers](first-signers.md), [the replica's loop](replica-loop.md), [the watch](ledger-watch.md), [uploads](upload-path.md), [the trainer's passes](trainer-passes.md),
[its latency](trainer-latency.md), [evaluation](evaluation-cost.md), [the interval](submit-pacing.md) and [the first updates](first-updates.md).

**Costs.** Sign flippers keep 0.25 to 0.41 of their weight in the first 15 s, against 0.08, and under 0.03 from 30 s on, when release 0.8.0 still gave them 0.16. Honest trainers have 0.91 to 0.97 from 30 s on, against 1.00,
which coincides with the start of the [joint bound](joint-bound.md). Seed 6204 fell by 5.9 points at version 13, below the target; release 0.8.0 fell by 3.2 on that seed.

### What stands in the way

- **Twenty sequential versions.** A higher rate [oscillates](first-updates.md), and an interval below about three version times gains nothing.
- **The interval's minimum of 2.4 s.** The trainers are near it, and the replicas' event loops are 58% busy at 430 updates a second, with a flat profile. More would need a second process for the members' connections.
- **The acknowledgement did not get faster,** only twice as frequent: 0.33 s against a limit of about 0.1 s. Batching takes 40 ms of it, and the save and the certificate 0.11 s.
- **The step** takes 0.48 s for about 0.2 s of computation on the nodes, in five exchanges.
- **The slowest links.** A delta's budget is half of their downlink.

### Dense updates with two storage nodes down

[docs/performance.md](../docs/performance.md#storage-nodes) has the method. These are all runs that produced a history, in their order. The first three shared one set of machines, and the others a second.

| Code | Merged updates/s | Longest gap | Acknowledgement p50, p99 | Note |
|---|---|---|---|---|
| f61384c0 | 182 | 23.5 s | 4.6, 15.1 s | Worse than the release. A budget per loop iteration counted link time, the queue at a slow node had no bound, and the steps after the failure copied needless slices into a very slow node |
| Release 0.8.0 | 203 | 21.3 s | 2.7, 8.8 s | |
| 013b1b65 | 248 | 13.9 s | 2.8, 6.9 s | With those three fixed |
| 8fbf9d7d | 252 | 14.4 s | 1.3, 4.0 s | |
| Release 0.8.0 | 263 | 9.1 s | 1.6, 4.2 s | Not comparable: its history has only 70 s, probably from a late start, so the failure preceded version 2, and the rate includes that backlog |
| 8fbf9d7d, a fifth of the clients prefer one node | 223 | 17.0 s | 3.1, 16.2 s | |

**The hard case is uneven traffic.** The p99 rose to 22 s before any failure, and clients fell back to the replicas after 12 s. A client stays at a node that answers that it is busy, so nothing moves that load to the others; this was not traced.
**Recovery** misses 15 s because the twelve remaining nodes have almost no spare capacity for the backlog.

### Faults that these runs showed, and that are still open

The [known issues](../docs/known-issues.md) have those that users can meet. These are leads from reading or from single runs:

- A cut-off replica that joins a step which is already committed may count healthy storage nodes as stalled for 60 s.
- Without storage nodes, an inbox header of another trainer ends the step's child process. With them it fails only that attempt.
- A client's detection of a silent node within 0.3 s did not fire on saturated links, probably because it needs a round trip under 0.15 s.
- A step driver that restarts with certificate files which the roster does not list yet is refused, and its replica then computes the step itself.
- `standin.toml` still writes 28 to 39 GB in 110 s, in bursts, probably the evaluation's model copies.
