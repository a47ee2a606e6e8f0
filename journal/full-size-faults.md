# Faults at full size, after the speed work

## The question for separate machines

With default settings and a fresh seed, do 1,200 trainers of 50M parameters keep promises 1, 2, 3 and 5 at peak load through wiped disks, a half-cut storage node, `volary rollback`
with its default timeout, and a power loss at every replica and storage node? Release 0.8.0 did not: its first commit came 67 s after the last restart, and its rollback took 40 s.
The trainers need 1.3 TB of memory, so one machine cannot answer it. `full_size_faults.toml` needs about 100 GB for its trainers alone, and has never run.

## 1,200 trainers

`scenarios/full_size.toml` with seed 40733, 630 s and the faults below, on 104 virtual machines: replicas and the observer with 8 cores, storage nodes with 6, and 92 for the banks with 4 cores, 16 GB and 13 to 15 trainers.
Round trips were 60 ms to the banks and 30 ms within the store, through a tunnel on the same cores. The replicas' and nodes' data was on volumes that drop unsynced writes at a power loss. One run, from before a restart within one boot [could skip the start gate](bugs/running-majority-waits.md).

**Promises 1, 2, 3 and 5 held** for 159,441 acknowledged updates in 311 versions. The model held 80% of central from 36 s and 90% from 71 s, and ended at 0.718 against a central 0.715. No alarm was raised.

| Time | Fault | Longest commit gap | Release 0.8.0, on another seed |
|---|---|---|---|
| 51 s | One replica is wiped. It is `ready` after 13 s | 1.7 s | 4.6 s; 19 s |
| 96 s | Two storage nodes are wiped, and down for 45 s. Their copies take 7 s | 4.0 s | 7.1 s; 69 s |
| 223 s | One storage node cannot reach the replicas for 45 s | 5.1 s | Stopped all training, on one machine |
| 348 s | Power loss at all eleven servers. Ten start by 375 s, the fifth replica at 388 s | 65 s: 42 s from the majority's start, and **24.5 s from the last** | 67 s from the last |
| 426 s | `volary rollback` with its default timeout returns after 5.6 s | 8.1 s | 40 s until its seal |
| 490 s | etcd's leader is killed | 2.9 s | Not injected |
| 520 s | One storage node cannot reach the other nodes for 29 s; 120 trainers are killed | 3.0 s | |

After the power loss, the replicas voted 6 to 10 s after the last start and served 3 to 5 s later. The storage nodes served after another 9 s, and the first step took 6 s. Two steps then ran on the replicas, and all later ones on the nodes.
The minute from 440 s merged 164 updates a second, against 209 in the minute before the outage. The submit interval was growing to its sustained length during that time, and 44 trainers had ended.

**The run exited with 1, because of the placement of the trainers.** At the rollback, the kernel ended 44 trainers on the 24 machines that had 15 each. A trainer takes 0.85 GB while it reads earlier versions through
[undo logs](evaluation-cost.md), and the documents allowed 1.1 GB. A rollback turns those versions into files, and the next evaluation loads two whole tables, at every trainer at once: the peak was 1.48 GB, as in release 0.8.0 at every evaluation.
That was [fixed afterwards](bugs/rollback-raised-the-memory.md).

**One aggregator verified only 108 of 303 versions,** at a quarter of one core, so the audit exited with 3. It waited for round trips, not for its link.

The first `volary rollback`, at 293 s, failed before it connected: the command imported every other command's module, and these machines had no pyarrow. It now imports only its own. The second call ran the same command with that module.

## `full_size_faults.toml`

Seed 58211 on 12 machines of 4 and 6 cores, with round trips of 60 ms to the banks, and a power loss at all five replicas at 568 s. **It passed:** no violation, fault error or unexpected exit in 538 versions.
The longest gap with a running majority was 5.0 s. The slowest recoveries were 42 s for two wiped replicas under a request flood, and 29 s for two corrupt blobs. The model ended at 92% of central.
Sign flippers kept 0.26 of their weight among these 60 trainers, against 0.02 among 1,200.

## `standin.toml`, all 20 minutes

| Seed | Exit status | Holds 80% | AUPRC: peak; end; central | Longest gap | Acknowledgement p99 |
|---|---|---|---|---|---|
| 83117 | 0 | 47 s | 0.80; 0.775; 0.804 | 19 s | 4.4 s |

Other work shared the 32 cores, above all during the start.

## The second question for separate machines

Does the aggregator keep up at full size [with its fix](bugs/aggregator-waited-for-round-trips.md), and what do the later fixes cost there: the signed pins, the push quota, and the trainers' confirming requests?

The same seed and layout, for 100 s with the wiped replica, on other machines: it exited with 0. **The aggregator verified all 75 versions,** but was 13 behind at 95 s and used most of one core, so a longer run at this rate could still lose some.
The model held 80% from 29 s instead of 36 s, and 90% from 69 s instead of 71 s; the median acknowledgement took 0.44 s instead of 0.53 s. These machines were faster, so that shows no gain, and no large cost. A signed `volary pin` took 3.8 s.

## `faults.toml` and `storage_faults.toml` after those fixes

`storage_faults.toml` passed on seed 714391. `faults.toml` ran twice on seed 76391, and kept every promise both times. The first run, at a load average of over 100 on 32 cores, **exited with 1**: two wiped replicas were not `ready` after 60 s.
Their wipe had started 13 s late, so that minute also held two losses of the majority, three full disks and a power loss. The test bed looks for a quorum only when the minute ends, instead of counting the time without one. The second run, at about half of that load, passed.

## The cost of those fixes with 60 trainers

`benchmarks/time_to_target.py` for 60 s on seeds 4411 to 4413, in turn with release 0.8.0 on a quiet machine. 80% held after 7.1, 7.6 and 7.1 s, against 13.6, 11.8 and 11.1 s for 0.8.0, and 7.2 to 7.6 s before these fixes.
The acknowledgement p99 was 0.61, 0.20 and 1.26 s, against 0.30, 0.19 and 0.14 s for 0.8.0, and about 0.2 s before these fixes. The values above 1 s are probably [runs whose killed replica was etcd's leader](figures-0.9.0.md#acknowledgements-with-60-trainers).
