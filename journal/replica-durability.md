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

Packs also bound the file count, which grew by 5 million a year in one directory.
