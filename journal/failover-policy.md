# One failover policy, and no timeouts at a live replica

## Problem
Four modules decided when a client leaves a replica: a stall timeout, a hedge for slow transfers, liveness probes for slow banks, and a padded trial
for proxies. Each had its own clock. HTTP/1.1 can end a request only by closing its connection, so every timeout cost a handshake of about 8 ms at another
replica, which caused further timeouts ([overload](overload.md)).

## Choice
`client/race.py` has one rule: an attempt that is overdue starts another, and is cancelled only for one that has finished or transfers four times as fast.

| The attempt | The next one starts after |
|---|---|
| Gets no TCP acknowledgement | 0.3 s |
| Makes no progress | The stall timeout, 2 to 20 s by recent calls. At most 4 s on a slow link |
| Transfers | Twice the recent calls' duration, at least 2.5 s, doubling |
| Waits at a replica that says it is busy | Five times that |

Behind a proxy the next attempt first sends padding, since a cancellation would save no byte. A connection without progress is closed after four stall timeouts.
`upload_path.py` stays: it warms a connection and decides nothing. After a failover it now waits up to 30 s, since 2,000 trainers would send 1 GB of padding at once.

A server with a backlog writes `100 Continue` each second to the waiting requests of clients that ask for it. A replica that is stuck without a backlog,
has no quorum or is slower than the others sends none, so its clients still leave after 2 s.

| Option for that signal | Why not |
|---|---|
| `102 Processing` | Python's `http.client` skips only 100 |
| Interim responses to every client | A client of 0.7.0 closes a connection on a second response |
| A quick 429 for each queued request | The request must first be read, which is what waits. A retry costs a whole request |

## Measurements
Real processes on one otherwise idle 32-core machine, three runs each. Nothing was tuned on other runs than these.

    python -m benchmarks.store_load run DIR --replica-count 3 --identity-count 3000 --replica-cores 21 22 23 24 \
        --process-count 7 --rate 600 --burst 2400 20 50 --duration 60

| 1M parameters, three replicas on four cores | Merged updates/s | New connections/s per replica | Acknowledgement p99, s |
|---|---|---|---|
| 0.7.0, without certificates and with rule version 7 | 509, 484, 376 | 19, 27, 22 | 3.5, 4.1, 7.5 |
| The race alone | 109, 89, 87 | 142, 123, 139 | 55, 42, 42 |
| With interim responses | 186, 211, 240 | 27, 33, 32 | 10.7, 8.4, 6.6 |

The last row also restores the longer wait after a 429, and lets a poll report an update that it did not name. In it, throughput levels off:
the 30 s of the burst had 175, 222 and 247 acknowledgements/s, and the 10 s after it 212, 260 and 255. The first 10 s, before any delta is downloaded, had 345 to 385.
Both loads exceed this candidate's capacity, so the runs do not establish a peak to compare with. That capacity is **under half of 0.7.0's** on these four cores.

### A slow bank and two paused replicas
An independent tester (a model) repeated [that experiment](bugs/paused-replicas-held-slow-bank.md) with the race, on five busy cores. Every version needs six trainers of 50M parameters
behind one 2 Mbit/s link, and the two replicas with the most uploads are paused. Promise 5 allows 60 s.

| Route | Pause after the commit, s | Pauses | Commit gap, s | Longest with probes |
|---|---|---|---|---|
| Direct | 16 | 10 | 34 to 48 | |
| Direct | 24 | 10 | 22 to 40 | 48 |
| CONNECT proxy | 2 | 6 | 26 to 35 | 29 |
| CONNECT proxy | 16 | 6 | 39 to 45 | |
| CONNECT proxy | 24 | 8 | 33 to **53** | 46 |

The worst gap behind a proxy is 7 s longer than with probes. One run of `scenarios/overload.toml` kept every promise that it checks, with a longest gap of 24 s.

## Wrong guesses
- I expected that never cancelling on a timeout would remove the loop. It made a worse one. A late call ran at all three replicas, and its winner closed two
  connections. No rule at the client can tell a paused replica from an overloaded one without a second connection, so the signal must come from the server.
- I halved the longest wait after a 429, so that it would not look like a stall. A thousand waiting trainers per replica then sent their payloads twice as often.
- A refused handshake counted as a failure, so a client went on to every replica. It now waits at the same one if the refusal came after 0.4 s,
  which a TCP proxy in front of a stopped replica does not take.
- Skipping the verification of a replica's own signature saves a third of the checks. A test that corrupts that signature showed that it then commits an invalid certificate.
