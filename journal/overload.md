# Misuse, slow replicas and overload

## Problem

In 0.5.0 one event loop served commits and clients in order of arrival. A client without a certificate stopped commits
for over 70 s with one-byte chunks, pipelined bodies grew a replica to 4 GB, and held downloads left an honest trainer
41 kB/s. A client never left a replica while any byte moved, and each call began with the shortest timeout again.

All runs below are single runs on a 32-core machine whose load average from other work was between 20 and 180.
Differences under a factor of two may be noise.

## Sharing the replica

| Option | Result |
|---|---|
| A limit for each kind of misuse | Not built. One-byte TLS records, handshakes and expensive requests would each need another |
| A separate process for requests | Not built. It copies every payload again, and honest submits would still wait behind misuse |
| Fair queue, least usage first, one step per loop iteration | Misuse added 0.4 s to the commit gap. But with three replicas on one core, a burst of 560 submits took 40 s, against about 10 s for 0.5.0: all requests finished together, after their timeouts |
| Round-robin with a 5 ms quantum, 4 ms of steps per iteration | The same burst took 21 s |
| **The same with 20 ms per iteration, and no delay while nothing is queued** | 12 to 14 s. It costs about 5% more CPU time than 0.5.0 at 60 updates/s |

One class, `FairQueue`, has three instances: members' CPU time and inbound bytes, non-members' CPU time, and download
bytes. Reads are scheduled below TLS, so handshakes, decryption and parsing are charged too.

| Check | 0.5.0 | Now |
|---|---|---|
| One-byte chunks, 128 connections per replica, no certificate: longest commit gap | 72 to 91 s | 6.1 s (20 s run, load average 140) |
| 64 connections that pipeline bodies, under `prlimit --data` of 1 GB | 4 GB without the limit | 83 MB grows to 84 MB |
| An honest trainer's download rate while 30 others hold downloads | 41 kB/s | 573 kB/s; an exactly equal share is 1,290 |

Mistakes:

- Charging a handshake afterwards limits nothing, and queueing its second flight makes its client time out. A handshake
  is now charged when it starts, runs to its end, and is refunded to a member. With no limit on handshakes in progress,
  3,000 reconnecting trainers got almost no acknowledgement for 45 s. With it, the rate per 5 s was 83, 87, 122, 100 of 100.
- uvloop accepts one connection per iteration, and a peer's push failed during bursts. The listener now accepts 64.
- Twelve concurrent pushes lose the batching of small payloads, so only large ones get that many.

## Slow replica

A client cannot tell a slow replica from its own slow link by rate alone.

| Option | Result |
|---|---|
| A deadline, then the next replica | Rejected by arithmetic: six trainers on 2 Mbit/s would waste 18 s of promise 5's 60 |
| A 1.5 s trial at another replica whenever a call has taken 3 s | Under overload it added about 500 cancelled attempts and their handshakes; 92 merged updates/s |
| **The trial after 2.5 s of transfer, or five times as long of waiting** | 162 merged updates/s in the same run (0.5.0: 135) |

With 50M parameters and 64 kbit/s per connection, the longest gap was 5.4 s, against 3.7 s with that replica killed and
80 to 137 s in 0.5.0. Six trainers behind 2 Mbit/s still commit every 39 s (`benchmarks.sdk_slow_bank starve`).

An etcd leader on a 0.5 Mbit/s link stopped commits for 16 s. Replicas now exchange heartbeat durations, and a slow
leader resigns: 3.2, 6.0 and 9.1 s, then 3.4 s once slow acknowledgements no longer raised clients' timeouts without
bound. At first leadership circulated when every replica was short of CPU time, with a gap of 41 s. It now needs a
successor that is fast in absolute terms and 15 s of tenure; the gap was 10.7 s, on a less loaded machine.

## Overload

```sh
python -m benchmarks.store_load run DIR --replica-count 3 --identity-count 560 --replica-cores 0 --process-count 2 \
    --rate 60 --burst 600 25 65 --duration 90
python -m benchmarks.store_load run DIR --replica-count 3 --identity-count 3000 --parameter-count 20000 \
    --rate 100 --reconnect-at 5 --duration 45
```

During the burst the store acknowledged 151 updates/s, 76% of its best 5 s. 0.5.0 did not collapse in this run, and
reached 208. The step now takes over twice the CPU time, which explains part of the difference; the rest is not explained.
10,000 reconnects were not measured: the load generator could not get enough CPU time.

## Summary of the results

One run of `volary testbed run scenarios/overload.toml` on a shared 32-core machine, with a 2M-parameter model and a
median commit gap of 1.3 s, broke no promise.

| Fault | Longest commit gap | Acknowledgement p99 in its first 5 s |
|---|---|---|
| 10% of the trainers send requests without a certificate, one-byte chunks or pipelined bodies, hold downloads, or flood | 1.9 s | 0.5 s |
| One replica has slow connections, a 0.5 Mbit/s link or a tenth of its CPU time | 3.7 s | 5.9 s |
| For comparison, the leader is cut off | 2.8 s | 4.1 s |
| Four replicas have a tenth of their CPU time and the fifth is wiped, which is ready again in 29 s | 10.7 s | 8.6 s |

In `benchmarks/store_load`, three replicas on one core accepted 151 of 600 offered updates a second, and were back to
normal within 5 s of the overload's end. When 3,000 trainers reconnected to three replicas at once, acknowledgements
stayed above 80% of their rate, and their delay was normal after 20 s.
