# The whole consortium at 50M parameters

Until this run, the evidence for full scale had two halves: 1,000 real trainers at 1M parameters, and generated load at
50M. Neither shows whether the model learns when 480 updates share one 1.25 MB delta, or how real trainers react to a
store whose links are full. 1,200 trainers at 50M need about 900 GB, so the run needs separate machines.

## The run

`python -m benchmarks.consortium_run` with its `scenario.toml`, commit 85ff6ea, seed 0, run once. That commit precedes
the last revision of the default rule and the local SGD rate of 0.8; the rate was 0.4.

- 36 AMD EPYC virtual machines: 5 replicas with 4 cores and 1 Gbit/s each, 30 with 8 cores and 40 trainers each, and one
  that evaluated every version. Their traffic passes through tunnels that use their own cores, and their speeds vary
  by up to a factor of 2. No propagation delay was added, and an fsync takes under 1 ms on their disks.
- 300 banks, each behind its own link of 2 to 1,000 Mbit/s. All 17 banks of six trainers, and one of three, have 2.
- K = 480, S = 128, the default rule. 120 trainers send `sign_flip` and are in nearly every buffer.
- 720 s. One replica is killed at 300 s for 60 s, 60 trainers at 420 s for 30 s, and two replicas, one of them etcd's
  leader, at 540 s for 90 s.

| Seconds | 0 | 28 | 63 | 104 | 136 | 188 | 281 | 363 | 542 | 715 |
|---|---|---|---|---|---|---|---|---|---|---|
| Version | 0 | 4 | 8 | 12 | 15 | 20 | 29 | 37 | 54 | 71 |
| AUPRC | 0.013 | 0.237 | 0.471 | 0.582 | 0.701 | 0.755 | 0.791 | 0.800 | 0.808 | 0.809 |

Central training reaches 0.821 and the best single bank 0.299, so the target of 80% was reached and held from 136 s.
The baseline's step limit is tight at 50M. With eight times the limit it reaches 0.831, and the time is the same.

Delays are those of honest trainers, and include the upload and the wait for a turn on the bank's link.

| Figure | Target | Whole run | From 100 s on |
|---|---|---|---|
| Merged updates per second | 40 | 46.3; 43.4 with one replica down, 46.2 with two | |
| Longest commit gap | 60 s | 16.6 s; 11.0 s during either replica fault | |
| Submit to acknowledgement, links of 100 Mbit/s or more, p50 and p99 | p99 0.25 s after the last byte | 0.09 s, **4.3 s** | 0.08 s, **0.48 s** |
| The same, all links | | 0.34 s, 6.9 s | 0.24 s, 5.9 s |
| Submit to commit, p99 | 20 s; 30 s with a replica killed | **20.6 s**; 14.7 s with one down, 14.1 s with two | 14.7 s |
| Seal to commit, p99 | 3 s | **3.5 s** | 2.3 s |
| Update size, mean and largest | 1.25 MB | 0.40 MB, 0.44 MB | |
| 2 Mbit/s: most versions committed during an upload | 2 | 2 | |
| 2 Mbit/s: refusals | 0 | 0 of 2,444 updates, and none at any other bank | |
| 2 Mbit/s: commit to applied, p99 over trainers that were not killed | 20 s | 10.9 s | |
| Bytes that all banks received per version, with headers | 0.6 GB | 0.38 GB | |
| Trainer's peak resident memory, mean and largest | 600 MB | **755 MB, 788 MB** | |

| Machine, in 5 s intervals | Busy cores, mean and peak | Mbit/s sent | Mbit/s received | Peak memory |
|---|---|---|---|---|
| Replica | 1.5, 2.8 of 4 | 177, 475 | 149, 452 | 1.9 GB |
| 40 trainers | 1.4, 7.5 of 8 | 5, 21 | 10, 34 | 29.0 GB |

The checker accounts for all 34,929 acknowledged updates: 33,305 merged, 1,310 rejected and 314 pending at the stop.
The trainers' parameters had the chain's hash in all 27,124 comparisons. Every trainer had an update merged. The oldest
honest update was 58 versions stale. A restarted replica served again after 6 to 9 s.

## Misses

- **Bursts in the first 80 s** cause the misses of submit to commit and seal to commit, and most of the first one. See
  the next section.
- **Acknowledgements** still have a p99 of 0.48 s afterwards. It is 0.58 s in the second after a commit, when the
  replicas send the delta to 300 banks, and 0.31 s from 3 s after it. These include up to 32 ms of upload.
- **Memory** is 3.8 times the model, for the whole process. The three vectors are 600 MB. The rest is the interpreter
  and libraries, the relay's cache of up to 50 MB, the records and temporary arrays.
- **Rare patterns were not learned**: recall 0 against 0.30 centrally, on 20 test rows. Each of the two patterns is held
  by 4 slow banks, whose honest trainers sent 130 and 98 of the 33,305 merged updates.
- **Attackers regain weight.** Their mean weight fell to 0.07 at version 23 and rose steadily to 0.21 at version 71.
  Honest trainers kept 0.994, and 4 of their updates were rejected as drifting. There is no paired run without attackers.
- The updates are a third of the codec's limit, because 32 steps touch few embedding rows. The load generator, not this
  run, tests the store with full-size updates.

## Bursts that sustain themselves

At 20, 38, 54 and 72 s, 590 to 770 updates arrived within 2 s, and commit gaps alternated between 14 s and 3 s. The
random delay before a trainer sends partial work exists to prevent this, and did at 1M. But a trainer skipped the delay
if its last upload had taken over 0.5 s, a value meant for taking turns on a slow link. At 50M a burst fills the
replicas' links, so fast banks measured such uploads too, and caused the next burst. Of the trainers with at least
20 Mbit/s, these shares joined the burst at 38 s:

| Previous acknowledgement took | Under 0.5 s | 0.5 to 1 s | 1 to 2 s | 2 to 3 s | Longer |
|---|---|---|---|---|---|
| Share in the burst | 12% | 98% | 96% | 82% | 72% |

The delay is now skipped only from 3 s. Eight seconds of delay and six uploads of 3 s take 26 s, against 25 s for six
uploads of 1 MB at 2 Mbit/s, so the bound on the commit gap barely moves. The full run was not repeated. The test bed
reproduces the bursts with 80 trainers of 20M parameters in 18 banks, `links.min_mbps = 100` and `links.store_mbps = 30`.
Runs of 110 s, old and new alternating, with acknowledgement delays from 25 s on:

| Seed | p50, 0.5 s limit | p50, 3 s limit | p99, 0.5 s limit | p99, 3 s limit | Versions, old and new |
|---|---|---|---|---|---|
| 0 | 1.57 s | 0.23 s | 3.9 s | 2.7 s | 12, 9 |
| 1 | 0.21 s | 0.30 s | 1.7 s | 2.1 s | 9, 9 |
| 2 | 0.67 s | 0.19 s | 3.2 s | 2.5 s | 10, 9 |

With seed 1 the old code had no first burst, because its trainers happened to start further apart, and the new code is
slightly worse. Bursts also commit more versions, of partial work, so they may have shortened the 136 s a little.

## Choices in the benchmark

| Problem | Rejected | Chosen |
|---|---|---|
| Coordination | A controller that commands the machines | One plan file and a common start time. Each machine kills its own nodes and looks up its own pending updates |
| A link per bank | One bank per machine: 300 machines | The test bed's namespaces, masqueraded to the machine's address. Links from 20 Mbit/s use 9,000-byte frames, to spare the tunnels' CPU |
| Attackers | The test bed's: several more model copies and a 200 MB coalition file per update | `sign_flip` in place, which needs no coalition |
| Checkpoints | The default interval: 8 GB written at once on each machine | 120 to 480 s, drawn per trainer. A crash repeats more downloads than by default |
| Start-up | Counting it: 40 trainers take about 35 s to start on one machine | Trainers load version 0, then wait for the start time |

The first report of the run failed promise 5, with a gap from 78 s before the start to 8 s after it. The benchmark had
recorded trainers as up while it held them. They now count as up from the start time, and the checker is unchanged; a
test confirms that 61 s without a commit after the start still fails. The report was recomputed from the same records.

The machines' clocks differed by at least 42 ms, judging by acknowledgements that seemed to arrive before they were
sent. Upload delays use one clock. The checker's order of acknowledgements and submits uses several, so skew could
cause a false `update_skipped`; none occurred.

A rehearsal with 40 trainers showed that a trainer that restarts behind 2 Mbit/s delays its whole bank, by up to 22 s,
while it downloads old deltas again. The full run had the SDK's later disk cache of slow deltas, and at most 7.8 s after
its restarts.

## Figures of releases 0.1.0 to 0.5.0 that were not measured again

A new 2 Mbps bank started training after 15 minutes and reached the head after 32 (`python -m benchmarks.sdk_slow_bank join`).

`python -m benchmarks.naive_alternatives cas|upload|download`, 50M, one run each on the loaded machine.

| Failure | Naive | Volary |
|---|---|---|
| One compare-and-swap per update, 40 offered/s | 3.7 merged/s, 70 attempts each; all 1,200 trainers end up waiting | Every update merges |
| Upload at 2 Mbps | 837 s dense, or 70 versions | 5.0 s at the format's limit |
| One version to a 2 Mbps bank's six trainers | 5,071 s for six models (projected from 60 s) | 837 s with the relay alone (projected), 40 s with deltas alone, 6.2 s with both |
