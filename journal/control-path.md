# The control path at 5,000 trainers

## Problem
With [quorum certificates](quorum-certificates.md), 2,400 trainers at 200 updates/s had an acknowledgement p99 of 2.1 to 10.4 s, and 5,000 gave no result.

## Profile
`py-spy` on a machine that is short of cores attributed a fifth of the event loop to reading the thread's CPU clock. That call takes 0.8 µs, but the kernel preempts
there. A sampler driven by CPU time gave these shares of a saturated loop, with 2,000 trainers at three replicas and the first four changes below in place. They overlap.

| Work | Share |
|---|---|
| Head polls, half of it for nonces and outcome statements | 14% |
| Verifying signatures; making them | 10%; 3% |
| Submits, without their saves | 9% |
| Writing responses | 8% |
| Garbage collection | 7% |
| SQLite lookups of hashes and outcomes | 5% |
| Requests to peers; to etcd | 4%; 2% |

No item dominates. The cost is the number of requests and statements.

## Changes
They were measured end to end only together. The gains below are counts, except where a share is given.

| Change | Removes |
|---|---|
| The signed head holds a salted Merkle root of its version's outcomes | One quorum round per update: 5 signatures, 3 checks and 5 lookups. A response has a path of 11 hashes instead of three certificates |
| While a batch is in flight, the next starts after 50 ms or when it is full | Pushes, statements and inbox writes were one request per update. Each queue now sends about one per round trip |
| Polls wake 8 at a time, every 8 ms | A burst of all polls ahead of every submit. The last of 1,000 learns of a version 1 s later |
| The view counts mergeable updates as they arrive | A scan of the buffer at each ledger change, 2% of the loop at 1,600 trainers |
| A trainer's poll reports its latest update, although the poll began before the submit | A quorum round with a barrier for each update submitted during a poll that ends in a commit |
| `pending` is proven only for an update that has waited as long as the freshness interval, which now varies from 36 to 60 s by client | Half of the periodic statements, and their burst a minute after a common start |
| With K above 1,000, a poll waits 10 s instead of 5, and 2 s only once the store is starving | Nearly half of the polls at a version every 8 s. A paused replica hides a head for 5 s longer |
| Downloads get 110 MB/s less the replica's replication rate, and at least 40 | The fixed 40 MB/s, under which 300 banks need 246 s for the model |

| Not built | Why |
|---|---|
| One signature per batch of acknowledgements | Batches hold 2 to 4. It would save about 7% at saturation, and every client would need paths |
| etcd watches | The scan runs in etcd's process, which uses 0.2 to 0.35 cores and is not the limit |
| Heads once per bank through the relay | It would remove three quarters of the polls, and is the largest gain left. A relay would have to carry its peers' reports, outcomes and freshness proofs |
| A second process for TLS and polls | It needs the view and the publication in both processes |
