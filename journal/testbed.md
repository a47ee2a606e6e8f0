# Test bed: processes, links and measurement

## Problem

1,000 real trainer processes and 300 shaped links must fit on one machine, start in seconds, need no root, and vanish
however the launcher ends. The measurement must not disturb what it measures.

## Processes

| Option | Result |
|---|---|
| Fork trainers from the launcher | Not built: the launcher has threads (pyarrow, evaluation), so forking a restart mid-run is unsafe |
| `PR_SET_PDEATHSIG` alone for cleanup | Not enough: it reaches children, not etcd under a replica |
| **A process server in its own session** | Chosen. It imports once, calls `gc.freeze()`, forks on request, adopts orphans, and kills every process group when its socket closes. The same path handles Ctrl-C, SIGTERM and SIGKILL. Reaping whole groups also gives each replica's CPU time with etcd's |

A first version awaited the child's process ID before it recorded the handle. Cancelling the fault schedule at that
point left a trainer that nobody could stop. Spawning is now one synchronous write.

Memory per trainer (PSS, 1M parameters, 200 trainers, one run each):

| Variant | MB |
|---|---|
| Expected from a prototype without the SDK | 20 |
| Fork after `gc.freeze()`, sampled after 45 s | 42.4 |
| Also `gc.disable()` during the imports, sampled after 26 s (kept; the earlier sample may explain part of the gain) | 38.7 |
| That, with `MALLOC_ARENA_MAX=1` | 38.5 |
| That, with fixed mmap and trim thresholds of 1 MB | 35.2 |

Four model-size arrays take 16 MB, and copied interpreter pages about 11 MB. No allocator setting brings 1,000 trainers
under 24 GB, and the environment would change the replicas too, so none is set. A scenario that cannot fit is refused.

## Ports

Choosing a free port and closing it races with parallel runs, and again at every restart. The launcher instead keeps a
socket bound with `SO_REUSEADDR`, never listening: the kernel gives that port to nobody else, and the node can still
listen on it.

## Links

A routed star rather than a bridge: no broadcast to 300 namespaces, and one `ip rule` at the router makes a one-way
partition. Namespaces are held by file descriptors, so nothing is mounted. 301 sites take 3.5 s to create. 250 KB over a
2 Mbit/s link takes 1.03 s in either direction (1.00 s without headers). A shaped run as uid 65534 works. The kernel here
has no netem, so links add no delay.

## Measurement

- A version's time is its first read by any client. The launcher's own read alone would add its failover time whenever
  its replica is the one that fails.
- The baselines train beside the run at nice 19, and trainers run at nice 5 below the store. The demo ends 14 s after its
  100 s of training on 2 cores, start-up included.
- On a saturated machine, attackers miss buffers because they train too: 12.6% of the updates instead of 25% in a 2-core
  test. The report therefore states `attacker_update_share`.
- Wrong guess: that a trainer's `applied` versions never decrease. After SIGKILL the SDK's private copy resumes from its
  checkpoint and catches up before the training loop sees it. The checker now tests `applied` within one process, and
  tests across restarts what the loop does see: heads, and the base versions of honest updates.

## What the first 1,000-trainer run found

All promises held, but versions came in pairs, 1 s and then 15 to 18 s apart, and acknowledgement p99 was 5.5 s. The
request for partial work made all 900 idle trainers submit at once. That aligned their periods, so nothing arrived for the
next 10 s and the request fired again. Trainers now answer it after a random delay.

## Second full stand-in run (`b8445f3`, 400,000 test rows)

No promise broken. Target at 169 s, AUPRC 0.781 (central 0.805), 38.5 merged updates/s, 7 cores in use. The tails were
worse than the baseline's: acknowledgement p99 6.3 s against 2.7 s, and 22.6 s while two of five replicas were down; the
longest commit gap, 21.5 s, was the start of all trainers at once. Other jobs held the machine's load average between 50
and 85 on 32 cores for the second half, so the run cannot say how much of this is the store's. Rare-pattern recall was
0.07 (central 0.33), and sign-flipping attackers kept a mean weight of 0.58.

On the same commit `scenarios/attack.toml` with `sign_flip` ended 1.4, 1.8 and 1.9 AUPRC points below `--attack none`
(seeds 0, 1, 2), and 0.1, 0.7 and 1.0 points below it in balanced accuracy.
On `80f1a6f`, with the revised rule, seed 2 ends 0.7 points below (0.814 against 0.821), at an attacker weight of 0.06.

## Every event and figure of a run

A version's `time` is when the first client saw it.

| Event | Fields | Written when |
|---|---|---|
| `start`, `stop` | `start`: `format_version`, `buffer_size`, `max_staleness`, `replica_count`, `attackers` | The trainers start and stop |
| `submit` | `trainer`, `update_id`, `base_version`, `payload_size`, `sequence` | Before an upload |
| `ack`, `refusal` | `trainer`, `update_id`; `reason` | The store answers it |
| `outcome` | `reader`, `update_id`, `state`, `version` | A client learns an outcome |
| `read` | `reader`, `version`, `hash` | A client accepts a head |
| `applied` | `reader`, `version` | A trainer's copy of the model reaches a version |
| `load` | `reader`, `version` | A training loop moves to a version |
| `work` | `trainer`, `update_id`, `seconds`, `cpu_seconds` | After each update, with the loop's time by activity |
| `step` | `replica`, `version`, `seconds` | A replica's log shows a finished step |
| `usage` | `node`, `seconds`, and figures from `/proc` | About every 5 s for each node; with 1,000 nodes on a machine, every 25 s |
| `node`, `fault` | `node`, `role`, `is_up`; `kind`, `target` | The launcher starts, stops or disturbs a node |

`report.json` repeats the run's settings (`trainer_count`, `max_staleness` and so on) and holds these figures. One
without samples is `null`.

| Key | Meaning |
|---|---|
| `violations`, `unexpected_exits` | Empty in a passing run. A violation has `promise`, `code` and `message` |
| `auprc`, `balanced_accuracy` | Of the last version on the test set, from 0 to 1. `final_mean_*` are means over the last fifth of the run |
| `central_auprc`, `best_single_bank_auprc` | The same model trained to a plateau at four falling rates on all records pooled, and on the best bank's alone. Both keep their best checkpoint on the test set, which favours them |
| `target_auprc`, `seconds_to_target` | 80% of `central_auprc`, and the commit time of the first version from which every evaluated version reaches it |
| `seconds_to_90_percent`, `max_auprc_drawdown` | The same time for 90%, and the largest fall below the best earlier version after 80% was first reached |
| `fast_link_acknowledgement_p99_seconds` | Of honest trainers with at least 100 Mbit/s. Each item of `faults` has it for its own interval |
| `rare_pattern_recall`, `target_pattern_recall` | At 1% false positives: on the patterns that only the slowest fifth of the banks hold, and on the one that a backdoor hides |
| `late_pattern_recall` | Likewise, on the pattern of `data.late_pattern_seconds` |
| `federated_evaluation` | The store's estimates beside the test set's AUPRC, their error, the best version and the alarm times |
| `curve` | Every evaluated version. Evaluation uses at most one core and a tenth of the machine, and skips versions to stay there |
| `merged_updates_per_second` | Updates with a weight above zero, over the duration |
| `max_commit_gap_seconds` | The longest time without a merge, from start to stop. `max_available_commit_gap_seconds` counts only time in which a store majority and K honest trainers were up |
| `acknowledgement_p99_seconds`, `submit_to_commit_p99_seconds` | From `submit`, so with the upload and any failover |
| `commit_to_applied_p99_seconds` | Over banks and versions: until one of the bank's trainers holds that version or a later one |
| `honest_mean_weight`, `attacker_mean_weight` | Per update; a rejection counts as 0. `attacker_update_share` is the attackers' share of all buffered updates |
| `rejections`, `refusals` | Counts by reason |
| `pending_update_ids` | Acknowledged, in no version, and confirmed as pending by the store after the stop |
| `links` | By site: rate, and bytes sent and received with packet headers. Shaped runs only |
| `cpu_seconds`, `max_resident_bytes` | By role. A replica's CPU time includes its etcd member and step worker |

## Names and shaping

A trainer's ID is `<bank>/<trainer>`. A name that is not valid in a [member ID](../docs/cli.md#membership), or that the test
bed's own nodes use, becomes its ASCII words and a hash, such as `Credit-Agricole-66d2f144`.

Each bank, replica and aggregator gets a network namespace, joined to a router namespace by a veth pair with a token
bucket filter on both ends. A bank's trainers share its link, and their relays talk over the bank's loopback. Links add
no propagation delay.

Shaping needs `ip`, `tc` and `unshare`, and either root or unprivileged user namespaces. If one is missing the run
fails with the reason. The launcher first moves into a private namespace, so it never changes the machine's own network.
Beyond about 400 banks, raise the machine's `net.ipv4.neigh.default.gc_thresh3`. Other benchmarks can use the same
links through `volary.testbed.network`.
