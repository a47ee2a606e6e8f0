# Commit protocol: an inbox and a seal instead of one compare-and-swap per update

## Problem
At 40 updates/s, trainers that each read the head, merge their update and swap the head lose to each other.
`python -m benchmarks.naive_alternatives cas` measures it on 5 etcd members, with every advantage given to the naive
design: a machine per trainer, a free network, exponential backoff with jitter. One 60 s run each, loaded machine.

| Model | One merge | Merged/s of 40 offered | Attempts per commit | p99 of those merged | Trainers stuck at the end |
|---|---|---|---|---|---|
| 1M | 7 ms | 40.1 | 2.1 | 1.1 s | 7 |
| 50M | 262 ms | 3.7 | 69.9 | 51.6 s | all 1,200 |

The 1M stand-in hides the failure completely, which is why the load generator also runs at 50M.

## Choice
Submits write one key per trainer. A seal turns a revision into a buffer boundary, and a commit compares the seal.
No transaction of one kind writes what another kind needs unchanged.

Departures from the first design, and why:

| First design | Built | Reason |
|---|---|---|
| The manifest lists the merged IDs | The manifest names a record by hash | 480 IDs and the rule's state are about 100 KB. Readers would pay that for every version, and a 512-version catch-up would be 50 MB of manifests instead of 0.3 MB |
| A version index in etcd | A local SQLite index per replica, derived from the blobs | etcd's size then depends only on the roster. A lookup by ID alone, which `volary outcome` needs, is one query instead of a scan of S + 2 manifests |
| Watch etcd | Poll every 100 ms with a revision filter | Supported etcd releases have known watch bugs, and one read gives an atomic view. It adds up to 100 ms to seal and to publication |
| "The aggregator beside a replica" is a separate node | It is the replica's own child process | Aggregators may lie, and promise 5 allows no node beyond the store majority. The verifier therefore has to be inside the replica's trust and failure domain. Remote aggregators remain as independent checkers |
| Payloads named by content hash | Named by update ID, with the header in front | Two trainers can send equal bytes. Deleting one's expired payload would delete the other's pending one |
| The staleness compare reads the head | It reads the newest seal | An update that arrives during a step is merged onto the version being computed, not onto the head |
| Partial work if the mean arrival rate projects under K at 30 s | The rate of the last 3 s, projected to 20 s | Attackers fill a quarter of the buffer at once, so the mean rate looks healthy until 30 s; a slow bank then needs 25 s more |
| A snapshot every 64 versions | Every 16 | A new 2 Mbps bank downloads the snapshot and the later deltas while new deltas use half its link: (200 + 96) MB / 125 KB/s is 39 minutes, (200 + 24) MB is 30 |

## Wrong guesses
- Asking every idle trainer for partial work at once looked harmless. With 1,000 trainers, 850 answered where 100 were
  missing, their periods aligned, and commit gaps alternated between 1 s and 18 s for good. Trainers now answer after
  a random delay.
- A request handler that is cancelled when its client disconnects could stop between the payload write and the inbox
  write. A trainer could have filled the disks with unreferenced payloads that way. Saving now outlives the request.
- Roster discovery first trusted any replica's answer. A revoked replica still has a valid certificate, so the
  admin's signature is checked.
