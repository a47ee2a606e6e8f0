# A trainer's cost and latency for each version

## Problem

At full size the head took 0.2 s to reach a trainer, the delta 0.5 s, and the loop loaded a version 1.7 s after that. The question was how much of this is the trainer's.

| Suspect | Finding |
|---|---|
| The loop synchronizes too rarely | No delay. A paced loop sleeps, synchronizes, and then runs its slice of steps at once, so no step is on an older version. Loading sooner would only add rebases |
| The relay's hop | A bank's trainers have a delta within 0.01 s of each other |
| TCP's slow start | Only in the first versions: version 1 took 1.4 s. Later the first bank had the delta after 0.12 s, and the others evenly up to 1 s, which was the storage nodes' rate limit |
| Retries after a store that starts late | No. The late trainers waited for their first submit interval, which assumes a full payload |

## Changes

| Change | Before | After |
|---|---|---|
| The witness is overwritten in place, in two files in turn. It precedes every download, and was a new file with two fsyncs. Median of 200, three runs | 2.3 to 3.1 ms, 1.4 ms of CPU | 0.8 to 1.2 ms, 0.7 ms of CPU |
| A version that commits during an upload no longer causes a request for the outcome, for which a quorum signs. The polls carry it. 30 trainers, five replicas | 74 requests for 307 updates | 5 for 327 |
| A trainer that is several versions behind uses the manifests that its polls have verified | One round trip for each such download | None |
| A start reuses the first poll's proof of the roster, and takes version 0's chunk hashes from the genesis | 7 stages in sequence, 4 of them with a quorum's signatures | 5 and 2 |
| The connection for downloads is opened before the first version | A handshake at each bank's first deltas | None. Not measured alone |
| An update below 64 KB takes no upload lease. After one acknowledgement of 0.75 s, a bank's trainers waited for each other's | Acknowledgements in sequence | Not measured alone |
| The first load marks no row if there is no residual, so the first submit needs no scan | 0.30 s at full size, where all trainers scan at once | Like later ones, which take 0.014 s there |
| No checkpoint of a version 0 that the program has created itself | 4 GB at the stand-in's start | None |
| A start checks 16 old marks in `/dev/shm` instead of all | 25 ms with 2,000 marks | One listing |

The test bed's process server also imports five modules that libraries load at their first use, as it does all others. That saves each of its trainers about 35 ms at the start, and a real trainer nothing.

A test-bed trainer's CPU time until its first load fell from 208 to 140 ms at 1M parameters, in one run each with 24 trainers. The relay then got the store client's TLS context, and the test bed splits its holdout once, about 3 ms each.
Of the rest, 60% is the connection: four handshakes, the other contexts, the certificates and nine requests. In the stand-in the median first load came at 8.1 instead of 9 s; its 1,000 forks alone take 5 s.

**Not done:** starting before a majority has confirmed the roster, which would halve the handshakes. That confirmation is what stops the keys of removed replicas from deceiving a restarted trainer.

## A slow replica

In a later run at full size, the head's p99 was 6 s. Exactly a fifth of the trainers ever missed versions, in banks whose other trainers were on time: one replica's machine was slow.
Its heads came 1 to 3 s late, and some polls only ended with the client's failover after 7 s. Nothing moved the others away, since a held poll has no expected duration.

A trainer now leaves a replica if a head arrives over 0.5 s after another trainer of the bank has asked its relay for that version's delta. No peer knows the hash before the step has ended, and a false move costs one handshake.
Each trainer has such a sample in one of as many versions as the bank has trainers. Without storage nodes, its submits and downloads already time the replica.

| Other signal | Why not |
|---|---|
| The time since the seal | It includes the step, and another machine's clock |
| A skipped version | It shows only delays of a whole version, and a slow link or an overloaded store causes it at every replica |
| One relay per bank for all deltas, which would also keep one connection warm | A relay at the minimum rate would then delay every version |

## Bytes beside the payloads

With five replicas, from the kernel's counters, including TLS:

| Request | Sent | Received |
|---|---|---|
| A poll that brings a version | 0.4 KB | 4.1 KB, mostly three certificates |
| An update | 0.6 KB | 3.0 KB |
| A delta, once per bank | 0.3 KB | |

Six trainers with a version every 1.2 s and an update every 2.4 s thus receive 28 KB/s besides at most 125 KB/s of deltas, of the 250 KB/s of a 2 Mbps link. With updates of 44 KB they send 114 KB/s.

## What remains

- Anchoring reads the whole table and draws a key for each row before every update: 28 ms at 50M parameters, more than the encoding. A faster form would draw other rows.
- A start has four TLS handshakes with replicas, and later one with each other trainer of the bank. Each takes 4.5 ms on both sides where OpenSSL prefers P-384.
- At 1M parameters no part exceeds a tenth of a trainer's CPU time, except the dense passes together (a fifth) and the requests together (a third).
