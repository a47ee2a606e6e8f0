# The throughput of a storage node, and the step after two failures

## Problem
[Twelve nodes](sharding.md#separate-machines) merged 175 updates/s, 49% of their links' roofline, with each node's one event loop busy.
After two failures at 150 updates/s, no version committed for 42 to 50 s.

## Question for separate machines
One machine has too few cores, and one disk, for 3.1 GB/s of TLS and 830 MB/s of fsynced writes. With two processes per node and the new order of
copies, do 14 nodes at 1 Gbps and 60 ms merge 250 updates/s from 5,000 trainers after two are cut off, and with which commit gap and
acknowledgement delay? What limits them above that rate, the links or the processors? The second answer decides whether parity can gain.
It needs 5 replicas, 14 nodes, and generators for 5,000 clients.

## A node's processor roofline
Measured on one loaded Xeon core, for one update of 1.11 MB: TLS 0.39 ms each way, TCP 0.15, BLAKE3 0.29 whole and 0.38 in pieces, validation 0.78,
splitting 1.26, a signature 0.10, and a write with fsync of one node's share 0.23. Each of 12 nodes gets a share of every update.

| Part | Sum for one update, all nodes | At 250/s, per node | Measured on one machine | On separate machines |
|---|---|---|---|---|
| Take the upload, check, split and send it three times; serve deltas | 4.9 ms | 10% of a core | 16% for sending alone | 34% to 73% |
| Receive three copies, and verify 12 bundles | 3.8 ms | 8% | 31% to 42% | 33% to 68% |
| Write them, in a thread | 2.7 ms | 6% | 10% to 12% | |

So the loops take 4 to 8 times their roofline. The profile is flat: Python 26% to 34%, `memmove` 14% to 20%, the kernel 15% to 24%, and cryptography about 20%.
No single change could halve that, and the two parts cost the same, so they became two processes.

| Option | Result |
|---|---|
| Threads | Not tried again: Python gives up the interpreter lock for each TLS record |
| Equal workers behind `SO_REUSEPORT` | Not built. The inventory, the sessions, resumed uploads and a trainer's limits would need shared state |
| A child that only scatters | Not built. It would take 30% of the profile |
| A second port for servers | Not built. Every roster entry and firewall would change |
| **One port; the ClientHello's ALPN selects the process** | Built. All state of a member is in one process, and all slices in the other |
| Joining a request's chunks once instead of copying them three times | 37% of a core against 33% and 37%. Not kept |
| Larger `malloc` thresholds | 40%. Not kept |

## Separate machines
Five replicas, 14 nodes and six generators with 8 virtual cores each. A machine lost between none and 70% of its busy time to other tenants, and that moved from run to run.
I replaced the four worst before run 3, and three replicas before run 8. Each row is one run, and includes the changes above it, so no gain is measured alone.
250 updates/s are offered. "After" counts from the first commit after two nodes were cut off, so it includes some backlog. The checker found no violation in any run.

| Run | Change | Seal to commit | Merged/s before; after | Gap | Peak p99 | What it showed |
|---|---|---|---|---|---|---|
| 1 | Two processes; the step copies only scarce slices, once | 17 to 21 s | 143; 131 | 27 s | 20 s | Uploads reached 250/s, until every trainer was waiting for a commit |
| 2 | The step maps its records; outputs are fetched as they are agreed; one slow node is replaced at a time | 12 to 15 s | 150 to 186 | | | Reading 2,000 records fell from an estimated 4 s to 0.5 s |
| 3 | A late replica sends no inputs that the node has | 10 to 12 s | 223 | | | Seven replacements of slow nodes cost four of five steps 2 to 3 s of copying |
| 4 | Replacement after 5 s; two pushes in flight; a quarter of the link for downloads; scans skip durable updates | 6 to 9 s | 276; 147 | 20 s | 16 s | Each queued push waited for its own timeout, and a healthy node was then taken for slow |
| 5 | One failure ends all pushes to a node; stall timeout 2 s | 7 to 10 s | 266; 263 | 18 s | 11 s | Nodes receive 94 to 100 MB/s |
| 6 | Only this run: the pacer aims at 0.5 s instead of 0.8 s | 8 to 14 s | 250; 209 | 17 s | 14 s | Three replicas had lost most of their cores, so it says nothing about the pacer |
| 7 | A replica abandons a step that is committed; another filter in the rule | 9 to 13 s | 244; 220 | 19 s | 12 s | Four such replicas |
| 8 | | 9 to 11 s | 258; 242 | 19 s | 10 s | |
| 9 | | 8 to 10 s | 267; 257 | 17 s | 8 s | |

I had taken the nodes' loops for the only limit. A trainer has one pending update, and two buffers are pending before a commit, so 5,000 trainers
give at most 2,500 updates per step. **The step's latency is the throughput.** A node computes for 2 s of it. The rest is eleven exchanges, 45 MB into each
replica and 70 MB out of it, and a replica's thread that shares the interpreter lock with a loop that is 60% busy.

Under overload, 12 nodes merged 224/s of 400 offered, and 6 nodes 145/s of 250, which is 62% and 75% of their rooflines. Full links slow the step's
exchanges, so 12 nodes merge less than at 250 offered. With 6 nodes, the p99 of the wait reached 58 s: a trainer that is refused loses its position.

A median acknowledgement at 250/s spends 0.1 s on admission, 0.3 s in the scatter, 0.55 s on the registration with etcd and signatures, and the rest on the trainer's own
round trips and upload. Idle, it takes 0.72 s. A p99 of 1 s needs fewer round trips, such as a registration that overlaps the scatter.

## After two failures
Of the 14 lost copies, only those of the two slices with one holder left are needed for the step. Before, every replica ordered all 14, each from a source of its own choice.

| Option | Decision |
|---|---|
| A worker with over 128 updates to copy starts only if its slice lacks two others, or lags; a node fetches each slice once | Built. The step waits 5 to 9 s for 70 MB per scarce slice |
| Repair copies scarce slices at once, and third copies at 128 updates a second, newest first | Built. The oldest are committed before their turn |
| Sources with a late heartbeat are asked last | Built. The step excludes a node before its poll times out, and the copies waited for it twice. On one machine at 4.2M parameters: gaps of 14 and 14 s before, 7 and 8 s after |
| Seal only updates that are placed, or cap the buffer | Not built. The failure usually comes after the seal, and promise 1 orders the buffer |
| Pause uploads during the copies | Not built. The pacer already slows them, and the p99 is the target that is missed |

## Parity
Links are now close to the limit, so parity could gain. I measured its bounds by setting `COPY_COUNT` to 2, which omits the parity's bytes and its rebuild. One run each:

| | Three copies | Two copies |
|---|---|---|
| Merged/s with 6 nodes under overload | 145 | 189 |
| Seal to commit with 14 nodes at 250/s | 7 to 10 s | 7 to 8 s |
| Commit gap after two failures | 17 to 19 s | 38 s, although the pair shared no slice |

So parity would carry at most 30% more on few nodes, and nothing more on 14, where the step limits 5,000 trainers. But every lost copy then holds up the step, eight slices instead of two,
and a pair that shares a slice adds a rebuild from half of every update. Trainers would also have to sign the parity's hash. **It is not built.**

## Placement by bytes
With the trained reference model, the fullest of 12 nodes holds up to 1.62 times the mean, against 1.13 with uniform updates. But those updates have 0.43 MB, so that node
receives 175 kB of each instead of 290 kB, and its link is not the limit. Not built. A dense model with full-size updates in a few layers would need it.

## Faults that were fixed on the way
| Fault | Cause and change |
|---|---|
| One node could postpone all repair | Repair waited until no node had reported an update for a second, and for the slowest node. It now counts from when the update became pending, and each node has its own task |
| A node and a trainer could exceed the entry limit | A piece's hash now carries its entry count, and the step rejects a false one |
| An update on unreachable nodes was `not_retained` | It is `unavailable` |
| Damage stayed unnoticed until a step | Nodes scrub, and a record's signature has a checksum |

## Next
[Later work](version-latency.md) shortened the step and the acknowledgement. Aggregators still read through a replica's link, so they cannot keep up above 110 updates a second.
