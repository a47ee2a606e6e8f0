# Uploads while storage nodes are late or down

## Problem
Every update needs every node. [With 14 nodes at 250 updates/s](version-latency.md#two-nodes-fail-during-a-step), two failures stopped all uploads for the stall timeout of 2 s,
and the twelve others carried only 247 to 272 updates/s, so the backlog drained for 40 s or more. Acknowledging after three of four copies had been rejected for its third more bytes.

## The node that takes an upload already has every slice
So a copy on its own disk uses no link. It is as durable as any other: three different nodes have fsynced each slice, and have said so to the replicas.

| Change | Effect |
|---|---|
| When all but two nodes have answered, and the rest take 1.5 times as long, their slices are also written locally | A failure delays an upload by about 0.3 s instead of 2 s, so no backlog forms. Only a slice that the local node holds already, or that would keep one usual holder, is sent again |
| The late write continues, and its delay still slows the pacer. That of a failed write does not | The step keeps its three holders, and a queue at the slowest node stays bounded |
| While uploads queue, the copies of failed nodes stay local too | The nodes receive 3.47 instead of 3.75 bytes per uploaded byte with 12 of 14 up, which is 8% more capacity. The step then has two workers for those slices |
| The head lists up to two unreachable nodes, and clients ask those last | A seventh of the trainers used a failed node, and each found that out at its next upload, up to 20 s or more later |

Keeping every third copy local would give 3.0 bytes per byte. But each failure would then hold up the step, [as with two copies](storage-throughput.md#parity).

## Measurements
Five shared cores cannot run 14 nodes, so this is a small form: 8 nodes, one replica, 17.5M parameters, 320 trainers at 16 updates/s, round trips of 60 ms, and the pair that shares the most slices cut off.
The counts that limit optional copies, repair and one copy order were scaled from 128 to 8. The history checker found no violation in any run.

The links are 70% full after the failure. Figures are the median and p99 of the acknowledgement in seconds, by the time of the submit. Each has only 130 to 190 samples, and other work shared the cores.

| Variant | Before | From 3 s before the failure to 5 s after | 5 to 15 s | 15 to 25 s | The step with the failure |
|---|---|---|---|---|---|
| None of the changes | 1.1, 1.9 | 2.6, 7.7 | 1.9, 7.9 | 1.4, 3.0 | 8.6 |
| | 1.7, 7.7 | 4.7, 9.4 | 3.6, 8.5 | 2.2, 6.3 | 10.7 |
| | 1.0, 1.6 | 2.7, 7.5 | 2.1, 7.8 | 1.4, 3.2 | 6.9 |
| | 1.1, 2.7 | 4.4, 11.8 | 6.2, 11.6 | 4.4, 8.6 | 8.8 |
| Local copies for late nodes only | 1.0, 1.8 | 1.2, 7.6 | 1.8, 8.0 | 1.7, 4.6 | 9.8 |
| All changes | 1.3, 2.4 | 1.7, 8.4 | 2.9, 5.5 | 2.2, 3.9 | 9.9 |
| | 1.1, 1.9 | 1.7, 8.3 | 2.7, 5.2 | 1.1, 3.3 | 11.5 |
| | 1.2, 2.0 | 1.5, 7.5 | 1.8, 5.9 | 1.3, 3.0 | 10.9 |

So the median halves around the failure, and the p99 falls sooner. The step with the failure takes about 2 s longer, probably because uploads no longer pause during its copies.
Under overload, local replacement alone cut the received bytes per update by 5% in one pair of runs, and the rate rose from 10.4 to 10.7 a second, which is within the noise.

### Separate machines
The first run of the full form merged 182 updates/s. The median acknowledgement was 3 to 4.5 s already before the failure, with 11,672 refusals of the pacers.
One node computed over twice as slowly as the others, and all gateways replaced it 16 s after the failure. The two steps after the failure took 17 and 15 s, of which 8 to 9 s were copies into that node.
That commit also limited how much a gateway read in each iteration of its loop, so the run does not show which of the two held back the uploads.

It led to three changes, which were measured only together, and with fixes to that limit and to the step's copies:
- Bytes that wait for a late node stop the admissions at 2.5 s of the rate. Local copies had released them from the pacer's window, so the slowest node's queue could grow until it was replaced.
- A node has 8 copy orders in progress instead of 4. A required copy had moved 12 MB/s, in waves of 1.5 s.
- A gateway logs which nodes were late while its uploads queue.

| One run each | Merged/s | Longest commit gap | Acknowledgement p99 |
|---|---|---|---|
| Release 0.8.0 | 203 | 21 s | 8.8 s |
| With all changes, and this release's faster step | **248** | 13.9 s | 6.9 s |

The median acknowledgement rose from 1.7 s to 3.8 s, and was normal **only after 50 s**, against a target of 15 s. The twelve nodes stored 200 to 240 updates/s for 20 s, and 250 or more afterwards.
The required copies took 4.1 s. One node was late far more often than any other, in up to 139 of a gateway's 180 scatters in 10 s.
All figures here have a minimum of 0.1 s before a node is late, which [is now 0.25 s](upload-path.md#changes).

## What did not help
| Attempt | Result |
|---|---|
| 12 concurrent copy orders instead of 4, for a larger share of the full link | In the small form, the step waited 2.5, 5.9 and 5.9 s for its copies, against 1.1 to 5.1 s. Its links and cores were full, and each further order opens a connection |
| Postponing the third copies of pending updates, which take 6% of the links for about 15 s | Not tried: those updates would be less durable meanwhile |

## What stands in the way
- **The uploads that are under way at a failed node** move after 4.8 s, which is the admission's hold plus the stall timeout. They are the peak of the p99.
- **The step that loses two holders of a slice** waits 2.2 s for the timeout, and then for a copy through a link that the uploads now keep full.
- **The slowest node sets the rate of all.** Under congestion, it could get only the slices that lack two other holders, and the rest could stay local. The gateways must then agree on that node, or a step finds two holders incomplete. Not built.
- **The links.** At 85% of their limit, the small form does not return to normal with any variant. There, one update occupies a link ten times as long as at full size, so the pacer's target delay holds only three.
