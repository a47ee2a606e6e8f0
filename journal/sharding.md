# Sharding the payloads and the step

**State: three copies by range are built, and the parity placement is not. Rooflines are computed; all other figures are from real processes.
[Later work](storage-throughput.md) removed the limits that the measurements here found, and measured the bounds of parity.**

## Problem
The goal is 250 updates/s from 5,000 trainers at 50M parameters, with two nodes down. An update has 1.11 MB, so 278 MB/s
arrive. Every replica receives every update, and a 1 Gbps link carries 112 a second, however many replicas there are.
Measured: 93 to 96 a second, and 10 ms of a replica's event loop per update, which is a second limit at the same rate.

Two requirements set the price. An acknowledged update must survive the loss of any two nodes, and no single node may
forge a result, so two nodes must compute every part of a step.

## Options
`m` is the bytes that all nodes receive per byte of update, with N = 12 nodes up. The link roofline is N × 112.6 / m
updates a second. Egress is (m − 1) × 278 MB/s plus 125 MB/s of deltas for 1,000 banks, which is below ingress in each row.

| Placement | m | Roofline | Nodes up for 250/s at 70% | Remarks |
|---|---|---|---|---|
| Everything everywhere | N | 112 | never | Today |
| By update on 3 nodes, then a shuffle to 2 owners per range | 3 + 2(1 − 3/N) = 4.5 | 300 | 15 | Any 3 live nodes take an upload. The shuffle follows the seal, or is a second stream before it |
| By update on 3 nodes, which exchange dense partial sums | 3 + sums | under 450 | | A sum has 200 to 400 MB per group and version, as much as the group's payloads. It costs more when versions are frequent |
| **By range on 3 nodes**, scattered by the node that takes the upload | 1 + 3(1 − 1/N) = 3.75 | 360 | 12 | The holders compute the step, so nothing moves after the seal |
| **By range on 2 nodes, with XOR parity** | 1 + (2 + 4/N)(1 − 1/N) = 3.14 | 430 | 11 | Two parities, since one cannot protect the ranges of its own node. Rebuilding a range reads half of every update |
| Reed-Solomon, k + 2 | the same | the same | | Its data shards are ranges. The second computation needs a second copy of each, which makes it the row above |
| The trainer sends each range to its first holder | 1 less | +36% | 3 fewer | 5,000 connections and 250 requests a second at every node, and a new upload protocol for slow links |

A first estimate of m = 4 for placement by update left out the second computation.

The two bold rows share everything but the third copy. Both make every upload wait for every node, so a slow node must be
replaced per range. Three copies came first, and parity is not built. Its roofline is 19% higher, but it has no third
holder that computes the step: one failure stops a version until the slice is rebuilt from half of every update, and two
holders that disagree have no arbiter. The measurements below are also too far from the roofline for 19% to show.

Smaller updates are no substitute. At the same interval, a quarter of the entries took 291 s instead of 238 s to hold 80% of
central (simulated, 1,200 trainers, one seed).

## The design that is built
The model is cut into slices, and the step runs on any grouping of them with the same bytes ([sliced step](sliced-step.md)).

### Who proves that an update is stored
| Option | Cost at 250 updates/s and 12 nodes | Why not |
|---|---|---|
| The node that took the upload says so | None | One node could forge an acknowledgement |
| Each holder signs a receipt, which etcd keeps | 3,000 signatures a second, each verified at three replicas | A receipt is still there after its disk is gone, so repair needs a second mechanism |
| **Each replica long-polls each node's inventory** | 150 requests a second at a replica, whatever the rate | |

The inventory is one mechanism for five jobs: the proof before an acknowledgement, the heartbeat, the record of holders, the
detection of lost copies, and the channel for deletions. A node picks a new log ID at each start, and a replica then replaces
everything that it knew of it, so an old or empty disk needs no special case. Nothing new is in etcd. The replicas need no
signature from a node, since each hears it over its own TLS connection and passes nothing on.

A node deletes an update after a majority of the replicas has released it. A replica first removes it from its own table,
so the majority that released and a majority that acknowledges share a replica that would refuse.

### Placement
Each copy goes to the node with the fewest slices, and among those to one that shares the fewest with the slice's other holders.
Copies of an unavailable node move by the same rule, and no others do. At first they were dealt in turn, which balances as well,
but neighbours then shared about five slices. Any two of 14 nodes now share at most two. Rendezvous hashing would move
fewer slices when a node joins, but 96 copies are too few for it to balance 12 nodes. Only pending updates ever move. A
trained reference model loads its slices less evenly than those payloads, and placement does not weigh that yet.

### The step
Each signing replica drives the rounds itself, as the centre of a star. A round's input is named by its hash, so replicas
that agree share one computation at a node, and a replica that sends a false input only forks its own. All three holders
compute, and the first two equal hashes count. That costs half as much processor time again as two workers, and in return one slow,
dead or lying node needs no timeout. A replacement copies its slices and replays the inputs. After two failed attempts, the replica
fetches the updates and computes alone.

### Replicas stay as they are
A replica could be a storage node that holds every slice, which would delete the replication of whole payloads. I kept both.
Promise 5 needs no node beyond the replicas, so they must be able to take any update. Replicas also need a majority and not three
copies, and a rolling upgrade needs whole payloads. The seam is `StorageNodes`, which holds nothing if the roster lists no node.

## What went wrong
| Attempt | Result | Cause and change |
|---|---|---|
| No admission, 4 nodes at 100 Mbps, 144% of the roofline offered | 4 versions in a minute, and the trainers moved to the replicas | Every scatter slowed down, so nodes took each other for dead. A trainer now asks with an empty body, and the node paces its answers |
| The pace falls by 10% above a target delay, and otherwise rises by 5% a second | 83% to 86% of a simulated bottleneck | The queue integrates the rate's error, and so did the rule. A proportional term gives 100% |
| The same, starting ten times too fast | 5% of the bottleneck after 200 s | The rate kept falling while the queue drained. It now stays above 70% of the throughput |
| A longer target delay on slow links, at 25 Mbps | 4 nodes: 5.9 instead of 7.0 updates/s; 8 nodes: 12.2 instead of 10.2, but 164 false replacements instead of 8 | Replacements send the bytes again, and the step then copies them once more. Reverted |
| A busy node refuses after at most 0.8 s | 18 refusals per upload | A node queues the question for 2.5 s |
| The last error decides whether the nodes are busy or down | Under overload, one stall sent a trainer to the replicas | Any busy answer keeps it at the nodes |
| Replicas keep a sliced update whole, named by `payload_hash` | Found by review | A holder cannot check that hash. A trainer and one node could get pieces merged that no audit could fetch. Only `slice_root` now defines the content |
| One node's inventory spares a replica its copy | Found by review | A node could claim an update that only replicas held, and stop its repair. Two must report it |

## Measurements
`python -m benchmarks.store_load run DIR` with `--storage-count` and `--storage-mbps`, on one machine and without added delay. The
offered load is 13% to 52% above the roofline. The history checker found no violation in any run.

| Machine, model and links | 4 nodes: merged/s, share of the roofline | 8 nodes | Ratio |
|---|---|---|---|
| 4 busy cores, 17.5M, 25 Mbps, one run | 7.0, 71% | 10.2, 58% | 1.46 |
| 32 cores, 50M, 250 Mbps, one disk, before trainers were queued, three runs | 23.3 to 24.8, 67% to 72% | 27.3 to 37.1, 44% to 60% | 1.24 |

Scaled links are harsher than real ones. An update occupies a 25 Mbps link 14 times as long as one of 1.11 MB
occupies 1 Gbps, while the target delay is the same, so few updates share a queue.

With 6 nodes at 1 Gbps, 50M parameters and 10 updates/s, two adjacent nodes died without a reset. The acknowledgement p99 of 5 s intervals rose from
0.2 to 0.6 s to 2.7 s, was under 1.5 s after 10 s, and 0.7 s after 20 s. The step in progress took 6.7 s instead of 2.4 s.

## Separate machines
One machine gives the share of scaled links, but not the processor load at full size, nor real round trips on 20 links.
Do 12 nodes at 1 Gbps and 60 ms merge 250 updates/s from 5,000 trainers while two others fail, and do 12 carry 1.7 times
as much as 6? That needs 5 replicas, 14 storage nodes, and enough generators for 5,000 clients.

Each had 8 virtual cores, which lost 12% to 62% of their busy time to other tenants. Tunnels on the same cores carried the traffic,
at 1 Gbps and 60 ms. Every row is one run, and includes the changes above it. Rates are acknowledgements a second, in intervals of 5 s.

| Nodes, offered | Change | Result | What it showed |
|---|---|---|---|
| 14, 250 | | One version in 75 s, with a step of 41 s | A client moved on after 5 s at a busy node, so each node had 3,900 connections and spent its time on handshakes |
| 14, 250 | Clients stay 30 to 60 s; one push in flight per node; verification in a thread | 0 to 177; steps of 19 to 39 s | During a step, the loop waited for the interpreter lock in 65% of the samples. It gives the lock up for each TLS record |
| 14, 250 | The step in a child process; verification back on the loop | 0 to 212; steps of 17 to 26 s | The loop is now busy 90% of the time. Each node replaced others as slow about 30 times |
| 14, 250 | Larger thresholds for `malloc`, not kept | 0 to 214; a step of 34 s | No gain. Copying replaced slices took 22 to 25 s of the step |
| 12, 250 | At most 0.8 s of the rate in scatter at once; replacement after 3 s instead of 2 | 105 to 231, and **175 merged**; steps of 8 to 15 s | Overload levels off. No violation |
| 14, 150, two neighbours cut off | | p99 3 to 5 s before and up to 25 s after; commit gap 50 s | One node had to send five slices of every update. No violation |
| 14, 150, the worst pair cut off | Spread placement; held slices do not wait for copied ones | p99 up to 17 s; gap 42 s | Sessions expired while a round waited, and the step started again. No violation |
| 6, 150 | | 47 to 112, and 71 on average | Too few versions for the report and its check |
| 14, 150, the same pair cut off | Workers keep their sessions alive | 43 s between steps' ends, of which 28 s waited for copies | The report did not finish within 80 s, so this history is not checked. In this run, clients again left a busy node after 5 s, which guarded against one that lies. They now stay 15 to 25 s, which is not measured |

So the answer to the first question is no: 175 a second, with no node down. Twelve nodes carried 2.4 times as much as six,
which is above the roofline's 1.87 because each node's share of the downloads halves too, and because the machines differ.

I had expected the links to be the limit, and the third holder to hide a failure. It hides one. With two, the slices that both held have one copy,
and the step waits while the repair competes with uploads for the same saturated loops.
