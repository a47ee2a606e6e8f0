# Readiness, deletion, deferral and rejoin

## Readiness

In 0.5.0, wiping three replicas in turn, each after all reported `ready`, destroyed the head model and most pins. `ready`
meant that a replica served, and snapshots were copied afterwards. The same gap existed for the payloads that audits
read, for records when the index survived and the blobs did not, and for removing a replica from the roster.

| Option | Result |
|---|---|
| Serve only after everything is copied | Rejected without a trial. At 50M parameters that is minutes, and one lost pin would stop commits for good |
| Serve after the chain and the pending payloads, as `repairing` | Chosen. With 10M parameters, 4 pins and 100 Mbit/s, a replica is `ready` after 14 to 16 s, and three wipes lose nothing |

An inventory compares file names with the retention plan every second. Blobs newer than the previous inventory are
exempt, since a write waits for a majority only. An inventory expires after 6 s, so a replica that was paused is not
`ready` on old evidence. Silent corruption counts only once a read or the scrub has found it.

Before a deletion, a replica asks its peers for the replacing snapshot's description. Heartbeats alone would have been
simpler, but a 0.5.0 peer reports no inventory, so the first upgraded replica would have deleted nothing until a
majority followed.

## Deferral

0.5.0 rejected an update once a majority lacked its payload. Now that needs an answer from every replica. Otherwise one
transaction amends the seal and writes the inbox entry again, which puts it after the cut. Buffers stay revision ranges,
so 0.5.0 replicas interpret this correctly.

If fewer than K updates remain, the buffer must not be merged. Withdrawing the seal would lower its version and make
`too_stale` refusals reversible. Extending the cut would have to move every deferred entry in one transaction, beyond
etcd's limit of 128 operations. So the version is empty and all updates move. The first implementation committed that
empty version at once, which made every update staler for nothing. It now waits until the next buffer is full.

The first version of the `unreachable_payload` fault had no effect in two runs of three, and still passed. It corrupted
only the last record of the update in each file, and did not notice an update that committed before the kill. It now
requires the store to report the payload as missing. In four such faults with S = 32, two updates were merged after 7
and 22 deferrals, and two became stale after 9. The longest commit gap was 8.9 s, including a restart of all replicas.

## Rejoin

0.5.0 paid a round trip and two fsynced files per version. On one chain of 4,588 versions, run alternately, it rejoined
in 22.4, 32.4 and 39.4 s, and this design in 5.9, 5.2 and 8.8 s. A rejoin to a nearly empty chain takes about 3.5 s.
At 10,000 small versions the figures are 79 s, from an earlier measurement, and 6.2 to 9.5 s, depending on the load.

With 10,000 versions of 480 updates, whose transfer takes 8.8 s:

| Change, each on top of the previous | Rejoin | Index |
|---|---|---|
| Pages of 8 MiB, one pack file each, and outcomes sorted before insertion | 94 to 96 s | 1,044 MB |
| The index holds a 44-bit ID prefix and the version; the outcome comes from the record | 48 s | 170 MB |
| A page is stored and indexed while the next one loads | 28 to 35 s | 183 MB |

The wrong guess was that packs would be enough: the index was as large as the chain, and far slower to write. All runs
shared an oversubscribed machine. The result is still 3 to 4 times the link's limit. Pages are requested one after
another, because each starts at the previous one's parent hash, and indexing takes about 2 µs per update on one core.
Copying a peer's index would remove the second cost, but would also copy undetected damage.

With small versions, the serving peer spent over half of the CPU time per version, on a query and two file opens per
blob. Reading whole packs cut that from 1.0 to 0.2 s per 10,000 versions. A replica also waited up to 1 s for its next
inventory after it had fetched the payloads. Alternated at 10,000 small versions, the rejoin took 7.6, 7.5 and 9.0 s
before both changes, and 6.6, 5.3 and 5.4 s after them.

A slope from a short chain overstates the cost per version. The 512 retained deltas take about 1 s at two fsyncs each,
however long the chain is. The benchmark's deltas are empty, so its figures omit that second.

Packs also bound the file count, which grew by 5 million a year in one directory.

## Rejoin time and disk use

These figures precede [archived segments](archive.md), whose benchmark replaced this one.
`python -m benchmarks.rejoin DIR --version-count 10000` times a wiped replica of three from its start until it is `ready`,
at 1 Gbit/s, on a busy machine. The rule's state has 24 bytes per trainer.

| Updates and rule state per version | Runs | Rejoin | Transfer alone | Chain and index | Replica memory |
|---|---|---|---|---|---|
| 8 and 200 bytes | 8 | 4.9 to 6.7 s | 0.2 s | 44 MB | 130 MB |
| 480 and 28.8 kB | 3 | 24 to 25 s | 6.4 s | 980 MB | 300 MB |

A rejoin is limited by one core, not by the link. Extrapolated from the last row, a year with 1,200 trainers, 40 updates/s
and 12 s per version takes 260 GB per replica. A rejoin then takes about 1.6 hours, and its transfer alone 28 minutes. At 50M parameters, the default retention adds a constant 23 GB.
The state of rule version 7 is 19 kB larger there, which makes it 310 GB.

Single rejoins give no usable slope, because etcd's promotion takes either 0.5 s or 7.3 s. With three rejoins each at 0, about 700 and
about 1,300 versions on a busy machine, 0.7.0 took 2.9 to 3.0, 11.5 to 11.6 and 6.0 to 12.9 s. Release 0.6.0 took 2.8 to 3.1, 4.3 to 10.5 and 5.1 to 12.1 s.

## Retention of each object

| Object | Holds | Deleted | A replica that lacks it |
|---|---|---|---|
| Update | A [sparse payload](../docs/formats.md). Its ID hashes the trainer, sequence, base version and payload | `update_versions` after its outcome is on a majority | Fetches it, unless no replica has it |
| Manifest | Parent, seal, lookahead, and the hashes of record, delta and genesis. Its hash is the version's | Never | Fetches it |
| Record | Merged IDs with weights and scales, rejected IDs with reasons, the rule's state | Never | Fetches it |
| Delta | The change from the parent | After `delta_versions`, unless pinned, once a majority holds a later snapshot | Fetches it |
| Snapshot | The parameters in 1 MiB chunks, every `snapshot_interval` versions | With its deltas | Computes or fetches it |
| Roster | Members, K, f, S and its parent, signed by an admin | Never | Fetches it |
| Genesis | The layout and version 0 | Never | Reads `genesis_directory` |

A replica is `ready` only while it holds these objects and can rebuild every retained version from its own disk. Old
manifests and records move into pack files, each of which is fsynced before the files that it replaces are deleted.

A stored object is one format version byte followed by MessagePack. Readers download only manifests and deltas.

The ledger in etcd holds `head`, `seal`, `roster`, `control`, `pins`, `evaluation` and one `inbox/<trainer>` key per trainer, so its
size depends on the roster alone. Each replica derives its own SQLite index of manifests and outcomes from the blobs.

## Repair and loss

| Situation | Response |
|---|---|
| A peer is slow or down | Its queue is bounded at 32 MiB. It fetches what it missed later |
| A blob is corrupt | Every read verifies the hash, and a scrub reads all blobs at 20 MB/s with 10 s to 10 minutes between passes. The blob is fetched from a peer |
| No reachable replica holds the parent's delta | It is recomputed from the retained payloads |
| The index is damaged | The replica answers `unavailable` while it rebuilds the index from the blobs |
| A replica cannot index a new head for 5 s | Its state is `lagging`, and its head polls get `unavailable` |
| Empty or old disk | The supervisor rejoins etcd as a learner; the replica fetches the chain, pending payloads and deltas before it serves, and is `repairing` until it has the rest |
| Free space below `min_free_disk_bytes` | Submits get `disk_full`; commits continue down to half of it, and retention frees space without them |
| Only an unreachable replica can hold a sealed payload | After 3 s the update moves to the next buffer, for as long as S allows. If fewer than K remain, they all move |
| Every replica lacks a sealed payload | Its trainer is asked to upload it again. After 20 s the seal is amended and the update is rejected as `payload_unavailable` |
| A pending seal has another release's rule version | A replica amends the seal to its own after 20 s, or at once if a majority has upgraded to it |
| A client presents a signed head or acknowledgement that the store lacks | The replica confirms the loss in the blobs, and the store halts. `volary store recover` starts a new epoch and commits empty versions past every witnessed number |

## Size of a replica

Every replica stores every update, so plan for the update rate times the update size. For 50M parameters, 40 updates/s
and K = 480, with the default [retention](../docs/configuration.md#replica):

| Resource | Need |
|---|---|
| Link | 1 Gbps: 40 MB/s in, and about as much out |
| Disk for updates | 32 versions x 480 x 1 MB = 15 GB, on a disk that honours fsync |
| Disk for snapshots and deltas | Up to 33 snapshots x 200 MB = 7 GB, 512 deltas x 1.5 MB = 0.8 GB, and up to 200 MB per pin |
| Disk for the chain, kept forever | About 90 bytes per update in records, 300 MB a day, plus the rule's state and an index of outcomes |

These figures are computed from the defaults.
