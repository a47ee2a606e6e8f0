# The replica's event loop at 400 updates a second

## Problem
At full size, a replica's event loop was 53 to 71% busy at 170 to 200 updates/s. In `standin.toml` it was never idle at 100/s. The aim was a third of the cost per update.

## Where the time goes
No function has over 7% of the loop. A request costs 0.5 to 1 ms at each end, whatever it carries, and a fifth of that is the system call. On a shared machine, code that runs once per wake-up
is up to ten times slower than in a tight loop: a certificate's fingerprint took 230 µs instead of 21. So the cost follows the number of messages.

- One inbox transaction, with its watch events and its round of signatures, costs the five loops about 14 ms together. On a fast network nearly every update had its own.
- An aggregator downloaded every update singly. `benchmarks/store_load` has no aggregator, which is one reason why it showed less than the test bed.
- The other reasons are the trainers' evaluation, whose files delayed the replicas' fsyncs, and over 5,000 TLS handshakes at the start.

## Each change
Five replicas and a generator shared four cores of a busy machine. The generator played six storage nodes that registered 80 updates/s, and no version was sealed.
Each row includes those above it. The figures are per replica, for three runs of 7 s in turn.

| Change | Requests to signers per second | etcd reads; writes per second | Event loop, ms/s | etcd, ms/s |
|---|---|---|---|---|
| Before | 44, 47, 39 | 42, 56, 30; 11 | 310, 228, 315 | 272, 218, 267 |
| Cached decoders, fingerprints and update signatures | 41, 49, 43 | 34, 53, 39; 12 | 316, 269, 321 | 273, 241, 279 |
| Only a majority is asked first | 27, 26, 26 | 35, 31, 31; 12 | 264, 275, 299 | 258, 254, 275 |
| [A watch](ledger-watch.md) | 20, 29, 27 | 3; 12 | 268, 270, 292 | 226, 223, 230 |
| At most one inbox write per 50 ms | 22, 27, 25 | 3; 11 | 272, 271, 292 | 229, 218, 230 |
| All nodes register at one replica in each 0.2 s | 12, 12, 13 | 4; 5 | 167, 175, 269 | 123, 129, 192 |

The cores were 80 to 97% busy in all rows but the last. Batches grow while a loop waits, so the CPU time understates the gains, and the counts are the better measure.
The caches show no gain here, where each trainer submits once. The interval gains little at this rate: at 200/s the median registration took 0.18 s instead of 0.35 s, in one run each.
At 400/s it took 0.72 s without the last row and 0.24 s with it, at 35% of the loop.

- **A majority first.** Acknowledgements and outcomes go to the signers that won the last race. The others are asked if those give no quorum, or after 0.1 to 0.5 s. Once a second all are asked.
- **Batches for aggregators.** `POST /v1/update-batches` returns up to 32 local updates. For updates of 21 kB, replica and client together spend 0.34 to 0.42 ms on each instead of 3.1 to 4.3 ms, in four pairs.
- **5 ms of members' work per iteration, instead of 20.** A save or a commit takes about 40 iterations. With three replicas at 220/s, the median acknowledgement took 0.11 and 0.35 s instead of 0.55 and 0.41 s,
  and seal to commit 0.23 and 0.49 s instead of 0.64 and 0.57 s. Saturated, they merged 213 and 330/s against 260 and 269. Two pairs on that machine are weak evidence.
  The budget at first also counted a read's link time, which would throttle large uploads on a busy loop. It now counts only CPU time.
  **Undone:** on `standin.toml`, two pairs gave an acknowledgement p99 of 3.6 and 4.1 s with 5 ms, and of 2.3 and 2.2 s with 20 ms, since the start's uploads waited longer. The time to the target was equal.
- Not measured by themselves: a copied holdout report is verified once instead of up to four times, and a log record omits its caller.

## Uploads to the replicas
`benchmarks.store_load` on the same four cores, three pairs. "After" also has the changes to the step and the commit from the same period.

| | Event loop, % | etcd, % of a core | Median acknowledgement, s |
|---|---|---|---|
| Five replicas, 5 kB at 90/s, before | 32, 31, 30 | 19, 20, 20 | 0.84, 0.14, 0.81 |
| After | 32, 33, 31 | 16, 16, 17 | 0.74, 1.09, 0.67 |
| Three replicas, 20M parameters at 25/s, before | 28, 31, 28 | 22, 24, 22 | 0.055, 0.096, 0.063 |
| After | 23, 26, 16 | 14, 15, 10 | 0.051, 0.082, 0.026 |

**The first load fills the four cores, and shows no gain.** In `standin.toml` on 32 cores, the acknowledgements began to queue at about 200 updates/s, and the store saturated at 280.

## Failed or not built
| Option | Result |
|---|---|
| 2 ms of members' work per iteration | 187 and 210 merged/s at saturation, with a p99 of 3.5 and 6.1 s. [It had failed before](request-cost.md#failed-or-not-built) |
| 125 ms between inbox writes, or also between pushes | No lower CPU time with uploads at 90/s, and slower acknowledgements, in two runs each |
| One SQL query for the outcomes of a buffer | 6.6 ms instead of 10.5 for 480 updates, which is 0.5% of the loop. Not kept |
| A cheaper clock for the fair queue | Not built. A sampler gave it 12% of a starved loop, but a call takes 0.6 µs. The thread is probably preempted there |
| A fixed key exchange group | Not built. A handshake takes 4.5 ms at each end on a host whose OpenSSL configuration prefers P-384, and 1.2 ms with X25519. That choice is the host's policy, and a fixed group would exclude post-quantum ones |
| Pushes to the two spare replicas in larger batches | Not built. Every replica needs every payload at the seal |
| Head polls without aiohttp | Not built. It would save about a tenth of the loop, and repeat every check of a request |

## What stands in the way
**The factor of 3 is missed.** At full size the loop was 66% busy at 330 updates/s, against 71% at 170, which is a factor of 2. That run preceded the aggregators' batches and the shorter iterations.

- A head poll takes 0.55 ms, of which its handler is about a quarter. A version every 1.2 s makes that 200 a second per replica.
- Without storage nodes, every replica verifies and stores every update, and sends the deltas.
- An idle replica's heartbeats and supervision take 7% of the loop, and another 12% of a core in etcd and its proxy.

The next step is a second process for members' connections, as the storage nodes have.
