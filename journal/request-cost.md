# The cost of a request on a replica's event loop

## Problem
After [quorum certificates](quorum-certificates.md) and a [first round of changes](control-path.md), the replicas were slower than 0.7.0. With two of five dead at 250 updates/s,
the acknowledgement p99 reached 12 to over 20 s. Small updates saturated at half the earlier rate, and 300 new banks needed over 165 s and delayed acknowledgements by up to 43 s.

## Roofline and profile
One core verifies a signature in 84 µs and makes one in 27 µs. With three replicas, an update needed six checks and three signatures, 0.6 ms, and about four requests of clients,
estimated at 0.8 ms. The three loops spent **8.4 ms** at 150 updates/s from 3,000 trainers, and 4.4 ms at saturation, where batches are larger.
`perf` put 61% in the interpreter, 12% in the kernel and 8% in the signatures. A sampler driven by CPU time gave these shares at 150 updates/s:

| Work | Share |
|---|---|
| aiohttp's client, for peers and etcd: about 750 µs per request | 20% |
| Head polls, with their HTTP and nonce certificates (estimated from their count) | 16% |
| Signatures | 14% |
| Garbage collection, in pauses of up to 90 ms | 2.5% |
| Hashes of the ledger | 2% |

Polls were most of the requests, but not most of the time. The loops were only 42% busy, so the collapse was probably feedback after a burst: a save that took over 1 s was
answered with 429, and each retry cost a signature check and often a barrier in etcd.

## Changes
The local test saturates three replicas on two cores of a busy machine. It has one run per row, and differences under 10% are noise.

    python -m benchmarks.store_load run DIR --identity-count 1500 --parameter-count 20000 --rate 600 --duration 35 \
        --process-count 2 --replica-count 3 --replica-cores 17 18

| State, cumulative | Merged/s | p99, s | Retries after 429 | In the profile |
|---|---|---|---|---|
| Release 0.7.0 | 512 | 1.4 | | |
| Before | 283 | 2.5 | 1,507 | |
| A connection pool in place of aiohttp's client | 306 | 1.8 | 110 | |
| A waiting submit gets interim responses; polls share a nonce certificate; no task per signer (profiled) | 321 | 2.0 | 0 | |
| One signature per batch of statements; polls skip the index; a first GC threshold of 50,000 (profiled; an etcd election) | 306 | 1.8 | 0 | Collecting certificates fell from 7.5% to 3.5%, and SQLite from 2.8% to 1.5% |

These changes were measured only together, in the results below:

- An upload beyond the capacity stays unread, and each finished save admits two. A refusal had wasted the body and closed the connection. Asking first would cost each upload a round trip.
- A signer that stalls but answers heartbeats is asked again. The result is replicated while its signatures are collected.
- A replica's heartbeat says that its step waits for payloads, and a spare signer then starts at once.
- Downloads get the link less the pushes of the last 0.1 s, in place of three times those of the last second. They are written in up to four slices at a time.
- A push is encoded once for all peers, decrypted into one buffer, and joined and hashed in a thread.

The pool first had its own parser and Happy Eyeballs. httptools and aiohappyeyeballs replaced them, since both face untrusted servers: a response of 3 kB takes 9 µs instead of 10.
The figures below predate that. An independent tester (a model) found two faults in these changes: the pool had lost aiohttp's shared DNS lookups, and `iter_chunks` never ended on an empty push.

## Results
Three runs of each release alternated on 32 AMD EPYC cores. The first two scenarios ran at the same time on separate cores. No run broke a promise.
The commands are in [the manual](../docs/performance.md#store-with-5000-trainers) and the [failover policy](failover-policy.md#measurements), as are the earlier figures, from other machines.

| | 0.7.0 | Before | After |
|---|---|---|---|
| 5,000 trainers: p99 with five replicas, s | 0.4 to 1.1 | 0.5 to 0.8 | 0.4 to 0.9 |
| Its peak after two die, s | 4.0, 3.9, 3.3 | 12, over 20, no result | 4.2, 3.3, 4.3 |
| 20 to 30 s after that, s | 0.5 to 2.0 | Not normal | 0.6 to 1.1 |
| Median acknowledgement of the run, s | 0.3 | | **0.6 to 0.8** |
| Overload on four cores: merged/s | 445, 559, 508 | 186 to 240 | **390, 441, 327** |
| Its p99, s | 3.8, 2.6, 3.7 | 6.6 to 10.7 | 3.1, 2.5, 4.2 |
| 50M parameters: merged/s of 100 offered | 104, 91, 74 | 75 to 78 | 90, 88, 88 |
| Acknowledged/s over the whole run | 86, 91, 72 | | 91, 91, 89 |
| Its p99, s | 12.1, 9.9, 15.5 | 8 to 14 | 4.8, 4.7, 5.7 |

**Saturated with small updates, the store is still 23% slower than 0.7.0.** Its four cores also run two steps per version and more reads of etcd: those take 0.44 cores per replica against 0.31.
The median acknowledgement has a third round, for the signatures.

One cold start, before the larger writes, delivered 49.75 GB to 300 banks in 160 s, with the median bank at 146 s. Replicas sent 103 MB/s. Beside 43 MB/s of pushes and deltas, the links allow about 130 s.
The p99 was 0.8 to 2.4 s meanwhile, and 0.3 s before.

## What limits 50M parameters
The third signer still starts 1 to 6 s late in many versions, while it fetches payloads. On scaled links it lacked at most 27, and no push had been dropped.
The guess was that 48 concurrent pushes fill the link's queue of 200 ms. Fewer were no better, in one run each:

| Large pushes in flight per peer | 2 | 3 | 5 | 12 |
|---|---|---|---|---|
| Merged/s | 74 | 73 | 85 | 87 |
| Median seal to commit, s | 3.7 | 6.5 | 4.5 | 5.4 |

Each loop is 81% to 88% busy on average, at 9 to 10 ms per update, of which about half is per byte: TLS, the kernel and some ten copies. Encryption and the system calls alone
would take an estimated 2 ms. The fewer copies took the loop from 9.6 and 10.1 ms to between 9.2 and 9.5, on different machines. A second process for pushes, as at the storage nodes, is the next step.

## Failed or not built
| Option | Result |
|---|---|
| 2 ms of clients' work per loop iteration instead of 20, so that commits need less time | 197 merged/s against 283, and a p99 of 13 s. Batches shrink, and the peers' requests take the time |
| Heads once per bank through the relay | Not built. Promise 5 and the status need a direct poll about every 20 s, since a relay can withhold heads and the request for partial work. That halves the polls: an estimated 8% of the loop at 250 updates/s, and 15% at saturation. It saves no handshake after a failure |
| Signature checks in threads | Not built. They release the GIL (2.5 cores with three threads), but a batch has three or four, and each return competes with the loop |
| No check of signatures at the collecting replica | Rejected: one lying signer could invalidate every acknowledgement |
