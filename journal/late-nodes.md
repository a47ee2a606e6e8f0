# Uploads while storage nodes are late or down

## Problem
Every update needs every node. [With 14 nodes at 250 updates/s](version-latency.md#two-nodes-fail-during-a-step), two failures stopped all uploads for the stall timeout of 2 s,
and the twelve others carried only 247 to 272 updates/s, so the backlog drained for 40 s or more. Acknowledging after three of four copies had been rejected for its third more bytes.

## The node that takes an upload already has every slice
So a copy on its own disk uses no link. It is as durable as any other: three different nodes have fsynced each slice, and have said so to the replicas.

| Change | Effect |
|---|---|
| When all but two nodes have answered, and the rest take 1.5 times as long, their slices are also written locally | A failure delays an upload by about 0.2 s instead of 2 s, so no backlog forms. Only a slice that the local node holds already, or that would keep one usual holder, is sent again |
| The late write continues, and its delay still slows the pacer. That of a failed write does not | The step keeps its three holders, and a queue at the slowest node stays bounded |
| While uploads queue, the copies of failed nodes stay local too | The nodes receive 3.47 instead of 3.75 bytes per uploaded byte with 12 of 14 up, which is 8% more capacity. The step then has two workers for those slices |
| The head lists up to two unreachable nodes, and clients ask those last | A seventh of the trainers used a failed node, and each found that out at its next upload, up to 20 s or more later |

Keeping every third copy local would give 3.0 bytes per byte. But each failure would then hold up the step, [as with two copies](storage-throughput.md#parity).

## Measurements
Five shared cores cannot run 14 nodes, so this is a small form: 8 nodes, one replica, 17.5M parameters, 320 trainers at 16 updates/s, round trips of 60 ms, and the pair that shares the most slices cut off.
The counts that limit optional copies, repair and one copy order were scaled from 128 to 8. The history checker found no violation in any run.

MEASUREMENTS

## What did not help
| Attempt | Result |
|---|---|
| 12 concurrent copy orders instead of 4, for a larger share of the full link | The step waited 2.5, 5.9 and 5.9 s for its copies, against 1.1 to 4.0 s. Each further order opens a cold connection. Not kept |
| Postponing the third copies of pending updates, which take 6% of the links for about 15 s | Not tried: those updates would be less durable meanwhile |

## What stands in the way
- **The uploads that are under way at a failed node** move after 4.8 s, which is the admission's hold plus the stall timeout. They are the peak of the p99.
- **The step that loses two holders of a slice** waits 2.2 s for the timeout, and then for a copy through a link that the uploads now keep full.
- **The links.** At 85% of their limit, the small form does not return to normal with any variant. There, one update occupies a link ten times as long as at full size, so the pacer's target delay holds only three.
