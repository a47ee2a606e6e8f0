# Misuse, slow replicas and overload

## Problem

In 0.5.0 one event loop served commits and clients in order of arrival. A client without a certificate stopped commits
for over 70 s with one-byte chunks, pipelined bodies grew a replica to 4 GB, and held downloads left an honest trainer
41 kB/s. A client never left a replica while any byte moved, and each call began with the shortest timeout again.

The next two sections are single runs on a 32-core machine whose load average from other work was between 20 and 180.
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

## Peak throughput

From here on, runs are on otherwise idle 8-core virtual machines, whose speeds differ.

On the loaded machine, three replicas on one core acknowledged 151 updates/s and 0.5.0 acknowledged 208. The step was
blamed, wrongly: it takes 0.1 cores in both. The command is
`python -m benchmarks.store_load run DIR --replica-count 3 --process-count 3 --rate 3000 --duration 15`.

| State | Merged updates/s | 0.5.0, in turn on the same machine |
|---|---|---|
| At first (20 s) | 538 | 825 |
| The generator opens both connections before the load, as 0.5.0's did | 514, 553 | 688, 779 |
| A step whose turn has come skips the queue, a read that runs at once does not pause its socket, outcomes are cached | 557, 520, 631 | 688, 779 |
| **With the changes of the next two sections** | 874, 684, 689 | 791, 753, 802 |

The median is still 13% lower. In a profile, the functions that read the thread's CPU clock take about a tenth of the event
loop. Wall time would be cheaper to read, but would charge accounts for preemption; it was not tried.

## Overload

```sh
python -m benchmarks.store_load run DIR --replica-count 3 --identity-count 3000 --replica-cores 0 1 2 3 \
    --process-count 4 --rate 100 --burst 2000 10 50 --duration 75
```

With 560 trainers there is no overload, since each has one pending update. With 3,000 the store collapsed. Accounts had
a fixed order, so the last ones waited past their stall timeout. Each such client reconnected elsewhere and presented its
witness. A handshake took 8 ms of the event loop, 5 ms of it in OpenSSL, which caused further timeouts.

These changes were measured only together:

- An account goes last after each request.
- Two threads compute the handshakes. A replica completes 250 a second; before, the best was 120.
- The garbage collector's first threshold is 10,000. Its share of the time fell from about 15% to 7%.
- Replicas exchange only new contacts. Full exchanges took a fifth of the samples at 10,000 trainers.

The peak is 556 merged updates/s, with 650 offered. Bursts lasted 20 to 40 s.

| State | Machine | Acknowledged per second, in each 5 s of the burst | Normal again |
|---|---|---|---|
| Before | A | 404, 98, 104, 90 | Not within 25 s |
| With the changes | B | 765, 420, 386, 711 | 5 s |
| | B | 778, 263, 325, 525, 799, 642, 478, 514 | 5 s |
| And the handshake queue timeout of the next section | A | 552, 169, 243, 151, 559, 664, 484, 390 | 10 s |
| | A | **498, 188, 8, 15, 29, 39, 62, 53** | **Not within 25 s** |
| And a paced download is hedged after 12.5 s instead of 2.5 | B | 670, 519, 546, 233, 561, 550, 535 | 5 s |

So a collapse is still possible. That run broke no promise, and its longest commit gap was 27 s. It was not profiled.
The replicas' four cores were nearly saturated, and handshake threads do not help then. Refused submits that retry at
once may contribute: the runs do not separate the queue timeout from the machine. The dips follow the first large delta,
which all 750 banks download; in the one instrumented run, each of them also began a trial at another replica.

## 10,000 reconnects

Five replicas ran on three machines and 14 generator processes on two, with round trips of 30 to 60 ms. The options were
`--identity-count 10000 --parameter-count 20000 --rate 333 --reconnect-at 20`. That rate alone takes 0.92 of a replica's
event loop. Each row is one run.

| Design | Acknowledged per second, in each 5 s from the reconnect | Merged per second | Worst p99 |
|---|---|---|---|
| Handshakes queue, newest first | 19, 86, 175, 254, 359, 685, 380 | 147 for 25 s, then 475 | 22 s |
| **A handshake is closed after 0.5 s in the queue; if most replicas do that, polls and downloads wait up to 20 s** | 10, 226, 342, 457, 314, 364, 338 | 202 for 20 s, then 441 | 12 s |

The target of 80% is missed. In the first 5 s a replica accepts and closes 4,800 connections, and the generators are
saturated too. Waiting after one refusal would cut that to a third, but a dead replica behind a TCP proxy looks the same.

## Summary of the results

One run of `volary testbed run scenarios/overload.toml` on a shared 32-core machine, with a 2M-parameter model and a
median commit gap of 1.2 s, broke no promise. An earlier run, before the changes of the last three sections, is in brackets.

| Fault | Longest commit gap |
|---|---|
| 10% of the trainers send requests without a certificate, one-byte chunks or pipelined bodies, hold downloads, or flood | 1.7 s (1.9) |
| One replica has slow connections, a 0.5 Mbit/s link or a tenth of its CPU time | 5.4 s (3.7); acknowledgement p99 8.9 s (5.9) |
| For comparison, the leader is cut off | 2.1 s (2.8); p99 1.0 s (4.1) |
| Four replicas have a tenth of their CPU time and the fifth is wiped, which is ready again in 19 s (29) | 6.5 s (10.7); p99 5.5 s (8.6) |

On an idle machine, 128 connections of one-byte chunks per replica raised the longest gap from 0.5 s to 1.1 s without a
certificate, and to 3.6 s with one. After the changes, on the shared machine, it was 0.6 and 2.5 s.

Beside 30 members that held downloads, an honest one got 1,011 kB/s on an idle machine; an equal share is 1,290. The
pacer sent 256 KiB per loop iteration, so a busy loop lowered its rate. It now sends up to 2 MiB. The result, 2,107 kB/s,
does not isolate that change: probably the handshake queue timeout refused connections that the others never retried.
