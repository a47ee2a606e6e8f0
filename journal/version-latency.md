# The latency of a version and of an acknowledgement

## Problem
A trainer has one pending update, so [the step's latency is the throughput](storage-throughput.md#separate-machines), and every version's latency adds to the age of updates.
With 5,000 trainers on 14 storage nodes, a version took 8 to 13 s and an acknowledgement 12 round trips.

## Question for separate machines
One machine has too few cores for 14 storage nodes at 250 updates/s. Where does the time of such a version go, do the changes below merge 250 updates/s with two nodes down,
and what breaks first at three times the capacity? It needs 5 replicas, 14 nodes and 6 generators.

Each had 8 virtual cores, 1 Gbps and round trips of 60 ms. They lost between none and 54% of their time to other tenants, and I replaced none. The checker found no violation in any run.

## Where the time goes
Seconds for 2,050 updates at 250/s, as medians over the replicas and three or four versions of one run each. The limit counts 60 ms per round trip, the links, and the computation that the nodes logged.

| Stage | Before | After | Limit | What the limit consists of |
|---|---|---|---|---|
| Seal to the start of the step | 0.33 | 0.17 | 0.12 | A write through an etcd follower |
| The nodes learn the updates | 0.55 | 0.14 | 0.06 | |
| Context out, statistics back | 0.69 | 0.62 | 0.58 | Mapping and verifying the records 0.35, statistics 0.17 |
| Cosines | 1.43 | 1.05 | 0.90 | Sketches 0.56, and 35 MB into each replica |
| Filter and new reference | 0.70 | 0.60 | 0.45 | 2 MB to each of 14 nodes, and 0.16 of computation |
| Merge, four products, norms, histogram | 1.00 | 0.94 | 0.66 | Six round trips |
| Entries | 0.42 | 0.19 | 0.12 | |
| The replica's own computation | 0.57 | 0.40 | 0.28 | |
| Third signer, certificate, commit | 0.90 | 0.45 | 0.18 | Three round trips |
| **Seal to commit** | **6.6** | **4.6** | **3.3** | |

| Acknowledgement at 250/s, median and p99 | Before | After | Round trips that it needs |
|---|---|---|---|
| Scatter, until the last of 14 nodes has fsynced | 0.28, 1.45 | 0.29, 1.38 | 1 |
| Registration: etcd and signatures | 0.57, 1.04 | 0.33, 0.65 | 4 |
| The whole, with admission and upload | 1.2 to 1.4, 2.0 to 3.0 | 0.9 to 1.2, 1.9 to 2.7 | 8 |

## Reads from the local member
Every read of the ledger went to etcd's quorum, which takes two round trips from a follower, after one more for the read in progress. A signer of an acknowledgement made one, and so did each
writer after its write, each signer of a step or a head, and each replica before it learned of a seal. None of them needs a current view: a committed entry stays committed,
and the local member has it as soon as the writer does. Statements that can become false, and the replica's readiness, still need the quorum.

| Option | Result |
|---|---|
| **Read the local member; fall back to the quorum if it is behind** | Built. By itself, on one machine with five replicas and 4 kB updates: the median acknowledgement 0.51 to 0.37 s, and seal to first read 1.10 to 0.90 s (one run each) |
| Always refresh the whole view locally | etcd scans every key for that, so 5,000 trainers would keep it scanning. Above 256 trainers, a signer reads only the statements' keys |
| A watch, as a hint | Not built. A poll of two keys every 25 ms, only while a seal or a commit is due, needs no stream and no reconnection |
| Ask for signatures during the write; admit during the upload | Not built. They would save half a round trip and one. The second needs to know that the request is no retry |
| Register during the scatter, as planned earlier | No gain: the replica waits for the inventories, which arrive as late as the registration does now |
| Seal the next version in the commit's transaction | Not built. It saves 0.2 s, and only under a backlog |

## The sliced step
These four were measured only together, and the first table separates them by stage. Runs of each on the shared machine varied by a factor of 2, and showed nothing.

- The replica combines the outputs in its step process. In a thread, it shared the interpreter lock with the event loop. A thread now moves the messages, since a busy loop moves one socket buffer per iteration.
- The headers come from the inbox. The nodes had sent 400 kB of them, after reading all records. They now read the records while the context travels.
- A large output is fetched after its first vote, and counts after the second.
- Outputs come with the votes if they are small on average. Two of the four products had exceeded the limit for one output.

## Spare signers
The fourth and fifth replica started a step 3 s after the seal. For a longer step they did the same work, but too late to replace a slow signer. They now start at once if their last step took over 1.5 s.
Three groups of five machines ran the three variants in rotation: no storage nodes, 1,200 trainers, 50M parameters, 80 updates/s.

| | Before | Local reads | And early spare signers |
|---|---|---|---|
| Median seal to first read, s | 2.93, 3.20, 3.27 | 2.82, 2.83, 4.16 | 2.66, 2.70, 2.69 |
| Median acknowledgement, s | 0.85, 1.01, 1.32 | 0.77, 0.73, 1.62 | 0.70, 0.73, 0.79 |
| Its p99, s | 2.1, 5.4, 5.7 | 2.0, 2.7, 3.9 | 2.2, 2.3, 1.9 |

The third group had the slowest machines. Spare signers cannot affect acknowledgements, so those differences show the noise. With storage nodes under overload, three signers merged 266/s and five 261.

## Overload
750 updates/s are offered to 12 nodes, and 450 to 6. Each row includes those above it, and is one run. Duplicates are the scatters beyond the acknowledgements, estimated from the logs.

| Change | 12 nodes: merged/s | Seal to commit, s | 6 nodes: merged/s | p99 of the wait, s | Duplicates |
|---|---|---|---|---|---|
| The changes above | 218 | 9 to 12 | 146 | 64, and rising | 7% to 10% |
| The pacer follows the slowest node's queue | 261 | 7 to 9 | | | 3% |
| A refused trainer keeps its position | 234 | 6 to 8 | 128 | 28 | 13% |
| It loses that position once it is admitted | | | 135 | 40 | 11% |
| A second node gets no upload within 3 s | 272 | 6 to 7 | | | 4% |
| The same on a second set of machines, which computed up to 1.5 times slower | 247 | 7 to 8 | 139 | 42 | |

**The slowest node breaks first.** Every update needs every node. The pacer had ignored the first 1.5 s of the last two nodes' delay, so it kept a queue of 2.3 s there. That node was then
replaced for being slow, and the step waited 3 to 5 s for copies. The pacer now ignores only the fastest recent scatter, so a distant node still does not slow the uploads.

Six nodes still merge about 5% less than with the long queue, which makes the gain from doubling them look better.

The fair queue at first lost throughput. I had assumed that a trainer waits at one node. But up to a third of the calls also asked a second node, probably because a full link delayed TCP's acknowledgement,
and with equal positions both admitted them at once.

## Two nodes fail during a step
250 updates/s are offered to 14 nodes, and two that share two slices are cut off. "After" counts from the first commit after that, so it includes the backlog.

| Code | The failure came | Commit gap, s | Merged/s after; from version 2 on | Peak p99, s |
|---|---|---|---|---|
| Before | In a step | 21.5 | 264; 220 | 13.9 |
| Local reads and the step | Between steps | 18.5 | 313; 243 | 11.9 |
| With the first three rows of the overload | In a step | **28.8** | 250; **190** | 13.9 |
| Each scarce slice is copied once | In a step | 17.1 | 274; 234 | 8.0 |
| With the last row of the overload | Between steps | 12.4 | 266; 248 | 7.8 |
| The same on the second set of machines, with a later filter | In a step | 17.3 | **239**; 216 | 9.3 |
| The same again | In a step | 19.4 | 260; 221 | 7.9 |
| Before, on that set | In a step | 20.2 | 197; 180 | 10.7 |

In the third run, the last holder of a slice was the slowest machine. It served the step's copy, a second one for a third worker that started because the first was slow, and third copies for the repair.
One of its reads stalled, and the step excluded the *receiver*, whose own slices then had to be copied. Now no third worker starts during a copy, third copies wait for second ones, and a source that has delivered anything is asked again.

## Without storage nodes, against release 0.7.0
The two scenarios of [the cost of a request](request-cost.md#results) ran side by side on 32 AMD EPYC cores, three times for each release in turn. No run broke a promise.

| | 0.7.0 | This release |
|---|---|---|
| 5,000 trainers: highest p99 of 5 s with five replicas, s | 1.3, 1.1, 1.3 | 0.8, 0.9, 0.9 |
| Its peak after two die, s | 4.2, 3.8, 5.0 | 3.2, 4.1, 4.4 |
| Median acknowledgement of the run, which is mostly after that, s | 0.35, 0.35, 0.38 | **0.56, 0.69, 0.78** |
| Median seal to first read, s | 1.3, 1.1, 1.2 | **1.6, 2.4, 2.3** |
| Overload on four cores: merged/s | 108, 461, 107 | **373, 395, 345** |

The first and third runs of 0.7.0 waited 97 and 121 s for the host's cores, and the others under 7 s, so only its second overload run compares.
**The changes above closed neither gap.** With three busy event loops, the time is queueing for the processor and not round trips.

## What stands in the way
- **An acknowledgement p99 of 1 s at 250/s.** The registration's p99 is 0.65 s, but the scatter's is 1.4 s, since it is the maximum over 14 nodes whose links also carry each version's step and 1,250 deltas in bursts.
  The best intervals of 5 s had a p99 of 1.2 to 1.6 s. Acknowledging after any three of four copies would remove that maximum, for a third more bytes.
- **Normal acknowledgements 15 s after two failures.** Twelve nodes carry 247 to 272 updates/s, so the backlog of 250/s drains for 30 s or more. That needs more nodes, or placement by each node's speed.
- **A shorter version.** It is within 1.4 times its limit. Half of that limit is the nodes' computation and a third is round trips, so the next gain needs a rule with fewer passes or exchanges.
- **Saturation without storage nodes.** The event loop's profile is flat: no function has over 6%. The rest of the gap to 0.7.0 is the [cost of the certificates](request-cost.md).
