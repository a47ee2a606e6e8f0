# The stand-in's speed

The question: what delays 80% of central and the acknowledgements in `scenarios/standin.toml`, where 1,000 trainer processes, five replicas and one disk share a machine?
The aims were to hold 80% 1.5 times sooner than release 0.8.0, and an acknowledgement p99 of 2 s. **The first is met with no margin. The second is missed:** the p99 is 2.1 to 3.8 s, against 15 to 20 s.

## Method

Every run used a separate 32-core machine (virtual, AMD EPYC). The scenario has a shorter `duration_seconds` and none of its own faults. "With the kill" means 110 s, with one replica killed from 40 to 70 s.
"Delay" is the share of the requested CPU time that the host gave to other tenants. Before the stand-in's runs, except the first, 64 to 80 GiB of memory were written once, so that no run pays for the first use of the pages.
The time to 80% includes starting the trainers. Profiles are from `py-spy record --nonblocking` and `perf`; the first also counts a thread that waits for a core. The tables list every run.

## Result

Commit 4292fe14 and release 0.8.0 ran in turn, with the kill, on seeds that guided no change. Recall is on the patterns that only slow banks see.

| Seed | Code | Delay | Holds 80% | Final AUPRC (central) | Recall (central) | Updates/s | Acknowledgement p50, p99 | Longest gap | CPU seconds: replicas, trainers, attackers | Ready after the restart | Exit code |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 4421 | 0.8.0 | 30% | 61.0 s | 0.766 (0.797) | 0.08 (0.56) | 67 | 2.5, 20.3 s | 19.2 s | 572, 1,530, 168 | Over 60 s | 1 |
| | 4292fe14 | 7% | 26.2 s | 0.779 | 0.12 | 131 | 0.7, 3.6 s | 15.6 s | 601, 1,210, 240 | 14 s | 0 |
| 4422 | 0.8.0 | 0% | 30.3 s | 0.754 (0.807) | 0.21 (0.53) | 88 | 1.2, 15.4 s | 16.5 s | 612, 1,457, 179 | 42 s | 0 |
| | 4292fe14 | 0% | **20.2 s** | 0.789 | 0.17 | 135 | 0.8, 3.8 s | 9.6 s | 634, 1,281, 242 | 15 s | 0 |
| 4423 | 0.8.0 | 0% | 30.4 s | 0.768 (0.802) | 0.00 (0.47) | 87 | 1.5, 15.0 s | 18.8 s | 554, 1,436, 166 | 38 s | 0 |
| | 4292fe14 | 0% | **20.0 s** | 0.778 | 0.02 | 156 | 0.7, 2.1 s | 9.8 s | 648, 1,339, 271 | 18 s | 0 |

The first pair gives no ratio, because other tenants delayed both runs, and unequally. No run broke a promise. The longest gap of 4292fe14 is the start, until version 1.
Its mean weights are 0.98 for honest trainers and 0.03 to 0.05 for attackers, against 1.00 and 0.06 to 0.11. Neither learns the slow banks' patterns in 110 s.

80% takes six versions instead of eight or nine, and they come every 2.1 s instead of 2.5 s. So most of the gain is probably from the reference trainer's longer first updates (3e774a89), and a loop without them gains less.

`benchmarks/time_to_target.py` has 60 trainers, and ran for 60 s on the earlier commit 37517c8c. Every run exited with 0.

| Seed | Code | Delay | Holds 80% | Final AUPRC (central) | Recall | Updates/s | Acknowledgement p99 | Longest gap | CPU seconds: replicas, trainers, attackers |
|---|---|---|---|---|---|---|---|---|---|
| 4411 | 0.8.0 | 23% | 14.6 s | 0.736 (0.771) | 0.73 | 18 | 0.26 s | 4.8 s | 140, 168, 30 |
| | 37517c8c | 1% | **7.6 s** | 0.733 | 0.75 | 24 | 0.24 s | 2.6 s | 91, 113, 21 |
| 4412 | 0.8.0 | 1% | 12.9 s | 0.763 (0.803) | 0.57 | 18 | 0.16 s | 3.2 s | 95, 101, 18 |
| | 37517c8c | 0% | **7.4 s** | 0.774 | 0.68 | 24 | 0.20 s | 2.6 s | 93, 116, 22 |
| 4413 | 0.8.0 | 0% | 11.9 s | 0.759 (0.776) | 0.58 | 18 | 0.11 s | 3.2 s | 103, 103, 19 |
| | 37517c8c | 0% | **7.2 s** | 0.757 | 0.63 | 24 | 0.18 s | 2.7 s | 96, 118, 22 |

## The profile before the changes

At d9a4fa80, 80% took 32.7 s: 11.5 s until version 1, and eight more versions of 2.6 s. The machine was mostly 70 to 85% busy.

| Process | User and kernel seconds in 57 s | Largest parts |
|---|---|---|
| Trainers and attackers | 639, 277 | Main thread: evaluation 27%, loading versions 21%, submitting 21%, training 8%. Other threads: atomic file writes 29% |
| Replicas' main processes | 169, 35 | Each event loop ran for 26 s and waited 20 s for a core: endpoints 23%, metering 12%, signatures 8%. TLS handshakes were 51% of the other threads |
| etcd | 34, 21 | |
| Step processes | 14, 3 | 0.2 s per version and replica |
| Aggregators | 10, 1 | |
| The test bed and its baselines | 89, 14 | |

**Federated evaluation caused the slow acknowledgements.** All trainers wrote and synced two copies of the model at the same time, 14 GB in all, and the replicas' syncs waited behind them.
Without a disk, bursts remained, probably from 1,000 reports that arrive together. Rows 3 to 5 below separate the two.

## The runs between

Each row is one run, and rows of one commit mostly share a machine. Most commits hold several changes, so differences of a few seconds mean nothing. Every run exited with 0.

| Row | Code | Seed | Setting | Delay | Holds 80% | Versions until then | Acknowledgement p99 | Updates/s |
|---|---|---|---|---|---|---|---|---|
| 1 | d9a4fa80 | 4400 | 60 s, profiled | 28% | Never | | 9.4 s | 29 |
| 2 | | 4400 | 60 s, profiled | 2% | 32.7 s | 9 | 7.4 s | 101 |
| 3 | | 4400 | 60 s | 0% | 43.7 s | 9 | 12.3 s | 97 |
| 4 | | 4400 | 60 s, on tmpfs | 0% | 31.7 s | 9 | 4.9 s | 130 |
| 5 | | 4400 | 60 s, `is_evaluated = false` | 0% | 29.4 s | 9 | 1.7 s | 139 |
| 6 | | 4401 | 60 s | 6% | 38.5 s | 10 | 4.4 s | 107 |
| 7 | 072771a2 | 4401 | 60 s | 0% | 28.3 s | 12 | 1.9 s | 219 |
| 8 | | 4400 | 60 s, profiled | 6% | 37.2 s | 13 | 2.5 s | 160 |
| 9 | | 4401 | 60 s | 5% | 33.4 s | 12 | 2.4 s | 194 |
| 10 | 3170e02c | 4401 | 60 s | 3% | 33.4 s | 13 | 2.8 s | 181 |
| 11 | | 4401 | 60 s, trainers at niceness 19 | 2% | 28.5 s | 12 | 2.2 s | 201 |
| 12 | | 4402 | With the kill | 4% | 32.7 s | 13 | 6.7 s | 163 |
| 13 | 80628f49 | 4401 | 45 s | 5% | 35.2 s | 15 | 2.4 s | 192 |
| 14 | | 4401 | 45 s, a submit interval of at least 5 s | 2% | 21.6 s | 6 | 2.1 s | 133 |
| 15 | | 4401 | 15 s, profiled | 1% | Too short | | 2.8 s | 56 |
| 16 | 156d495d | 4401 | 45 s | 39% | 41.5 s | 6 | 9.9 s | 60 |
| 17 | | 4402 | With the kill | 21% | 31.5 s | 6 | 5.1 s | 104 |
| 18 | | 4401 | 45 s, four quanta | 4% | 21.6 s | 6 | 2.1 s | 123 |
| 19 | 732136f4 | 4403 | 40 s, four quanta | 4% | 22.4 s | 7 | 2.3 s | 127 |
| 20 | | 4403 | 40 s | 1% | 20.4 s | 6 | 3.6 s | 143 |
| 21 | | 4404 | 40 s, four quanta | 1% | 21.1 s | 6 | 2.2 s | 134 |
| 22 | | 4404 | 40 s | 6% | 23.8 s | 7 | 4.1 s | 129 |
| 23 | | 4402 | With the kill | 21% | 25.1 s | 6 | 7.1 s | 104 |

- **Cheaper and spread evaluations** (up to 072771a2) removed the stalls of the first 60 s: rows 6 to 9.
- **Twice the updates per second gained nothing.** The first submit pacer settled at 250 to 290 submits a second, where the replicas' event loops saturate. Seal to commit took 1 to 1.7 s, and 80% took 12 or 13 versions.
  With longer first updates the AUPRC then fell from 0.71 to 0.62 before it recovered (row 13). At 200 a second, seal to commit takes 0.4 s (row 14). Since d0c6b8cb the pacer backs off near that rate.
- **A lower priority for the trainers** hardly shortens the acknowledgements (row 11): the median was 1.0 s against 1.2 s.
- **One quantum of 5 ms for members per iteration of the event loop,** instead of four, doubles the p99 of the first 10 s and changes little later (rows 19 to 22).
  4292fe14 still has one. 8fbf9d7d returned to four, and was not measured.

## What stands in the way

- **The start is half of the time to 80%,** and has not become shorter than 10 s. The test bed forks 200 trainers a second, so the last starts at 5 s, and the median one has the model at 8 s.
  Until then, libcrypto is 45% of the replicas' CPU time, mostly for handshakes, and the kernel is 34% of the trainers'.
- **Acknowledgements during the start** have a p99 of 3.7 to 6.6 s on a quiet machine, against 1.9 to 3.0 s in release 0.8.0. That is with one quantum; with four it was 2.4 to 3.7 s.
- **The shared disk.** A run with the kill writes 28 to 39 GB, in bursts of up to 1 GB/s that begin after 25 to 45 s. They are probably the evaluation's copies of the model.
  The p99 of a 5 s window is mostly 1 to 2 s, and up to 6 s in or after a burst. Trainers and replicas on separate machines share no disk.
