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
