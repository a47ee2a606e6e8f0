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

## The protocol in detail

Each replica polls the ledger into a view that may be old, and [reads its own member](version-latency.md#reads-from-the-local-member) for what it expects. It decides on that view, and the transaction compares
everything that the decision relied on.

| Step | What happens | The transaction compares |
|---|---|---|
| Submit | The replica admits the update before it reads the body, validates the payload, fsyncs it on a majority, writes the trainer's inbox key and signs an acknowledgement | The inbox key, roster and control are unchanged; the head is at least the one seen; the newest seal is at most base + S |
| Seal | Once K mergeable updates are pending, a replica records a seed, the delta's byte budget, the roster, K, f, S and the rule. The transaction's revision is the cut | Head, seal, roster and control are unchanged |
| Step | The [rule](../docs/aggregation.md) maps (parent, its delta, seal, payloads) to (manifest, record, delta), bit for bit the same everywhere | |
| Commit | The replica stores the three objects on a majority and moves the head | Head, seal and control are unchanged |

- The buffer is every inbox entry between the parent's cut and this one. Nobody chooses its members, a backlog drains
  in one step, and each acknowledged ID is in exactly one buffer.
- A trainer has one pending update, which gives at most one per version.
- A lower S or a recovery can make pending updates stale. If the buffer reaches K only with them, the next version
  merges nothing and rejects the others as `buffer_discarded`, so that all their trainers can submit again.
- If the roster changes during a submit, the payload is stored again, since it may have been collected in between.
- Submits write no key that a seal or commit compares, so neither can starve the other.
- A retry is recognized by its ID, in the inbox or the index, before any refusal.
- Ready replicas rank themselves by rendezvous hash of the version and start a step 3 s apart. The ranking only saves
  work: racing steps produce the same bytes.
- A remote aggregator's proposal is compared with the replica's own result. A different hash is refused, logged and
  counted in `volary status`. Commits never wait for a remote aggregator; its use is to
  [check every committed version](../docs/security.md#checking-the-replicas), and the ledger keeps one report for each.

### Slow trainers

From 10 s after a commit, a replica projects the arrival rate of the last 3 s. If the buffer will not be full at 20 s,
the head poll reports starvation, and every trainer with no pending update submits its partial work. The buffer never
shrinks below K.

### Reading

Readers long-poll the signed head, verify the hash chain and apply deltas, or a snapshot and deltas if that is smaller.
A delta is limited to `downlink_bytes_per_second` times the seconds since the previous seal, at most 30. Trainers of
one bank share a relay cache, so each object crosses the bank's link once.

### Overload and slow replicas

A replica serves its members in round-robin order, by the CPU time and bytes that each has used, and connections of
non-members get about a tenth of a core together. Commits, replication and etcd calls bypass these queues. When saves
have waited for a second, the replica refuses uploads before it reads them, and clients wait and lengthen their timeouts.

If a transfer takes much longer than usual, the client tries it briefly at another replica and keeps the faster one.
A replica whose heartbeats are far slower than the others' gives up etcd's leadership and its rank for steps.
