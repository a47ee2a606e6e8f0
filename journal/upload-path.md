# The path of a small update through the storage nodes

## Problem
Real updates have 34 to 44 KB. [At full size](where-the-time-goes.md), upload and acknowledgement took 0.44 s at the median against a limit of about 0.1 s,
and a node's event loop was 33% busy at 200 updates/s.

I had estimated 0.3 ms per update and node from the hashes, the signature and one request. It took 1.5 to 2 ms, half of it in the interpreter and with a flat profile.
The probable cause is that a process which wakes for one message runs on cold caches. So the cost follows the number of messages and thread switches, and hardly their content.

## Changes
Rates are per node at 400 updates/s, six nodes and five replicas. They are counted, unless the row names a measurement.

| Change | Before | After |
|---|---|---|
| An inventory response stays open for 1 s, and reports each write | A wait of up to 80 ms at each signer, for the last of six nodes; 62 requests/s | No wait; 5 requests/s and 165 messages |
| Pushes to a node at most every 30 ms | 400 requests/s | 190, for 14 ms of delay |
| Writes at most every 30 ms | Up to 400 thread switches and fsyncs a second | 33, for up to 30 ms |
| An update below 64 KiB needs no admission by a replica | 2 requests and 2 signature checks at a replica per update | 1 of each |
| It is registered during its scatter | The registration's batch, request and checks follow the last write | They overlap it |
| All nodes register at one replica in each 0.2 s (measured with five replicas and simulated nodes at 200/s) | Replica's loop 32% busy; registration 0.18 s | 21%; 0.08 s |
| A node avoids a replica that takes twice as long as the others | At full size, 85% of the late acknowledgements came through one slow replica, in 1.46 s against 0.42 s | It gets one slot in up to 30 s |
| An aggregator reads 32 updates' slices per request, from the nodes | About 4 reads at nodes and 1 request at a replica per update | 0.13 reads, and none |
| Downloads get what the scatter leaves of 3/4 of the link | A version's deltas, 15 MB per node, at 31 MB/s: 0.50 s at the median, measured | At 86 MB/s, they take 0.17 s. The gain is not measured by itself |
| The search for missing payloads skips durable updates (measured, three runs each) | 5 to 29 ms of a replica's loop each second; 49 to 110 ms at K = 2,000 | 1 to 3 ms; 3 to 17 ms |
| The scrub reads at most 100 updates a second | 550 a second, under the interpreter lock | A pass over 32 versions takes 150 s instead of 28 s. With full-size updates it takes 14 minutes, as before |
| A garbage collection every 30 s | The main process grew from 56 to 760 MB in 7 minutes | Not measured at full size |

At full size, with the streams, the batches, no admission and one replica at a time, the store merged 330 updates/s. The median acknowledgement was still 0.46 s, of which 0.28 s passed before a replica had the registration and the copies,
and a node's event loop was 41% busy. The aims of 0.15 s and 35% at 400 updates/s were missed. That run had none of the other changes.

**On one machine, the changes show no gain.** Six nodes and three replicas shared five busy cores, without steps, at 150 updates/s. With the changes to the upload and without, in three alternating pairs,
a node's loop was 22 to 23% and 21 to 23% busy, and the median of 5 s was 0.5 to 1.3 s and 0.2 to 2.2 s. The cores were saturated, and at 25 updates/s per gateway a batch rarely has two.
So the counted gains need the full rate. In two further pairs, copies for late nodes seemed to add load, so a node is late only after 0.25 s instead of 0.1 s.

A closed connection is a reference cycle, at both ends, and keeps its TLS buffers and the frames of a cancelled request. With the collector off, 60 cancelled calls left all 120 TLS objects and 7 MB.
The collector counts objects and not bytes, so it rarely runs on a node. There are several cycles, one of them inside uvloop, so breaking them was no option.

## Options that were not chosen
| Option | Why not |
|---|---|
| Holders' receipts, with a MAC per replica, in the registration | It is safe if a receipt counts only beyond the replica's cursor. But each signer needs them, so they would travel with every statement |
| Two overlapping polls, to hide the round trip between responses | A repeated change could return an update to the holdings after its release |
| No admission for any trainer whose last update succeeded | Two existing tests showed that a false sequence or base version was then stored. Now the sequence must follow the last one acknowledged at that node, and the base must be known. A trainer can have one refused update stored per acknowledged one |
| Pushes of all nodes at the same wall-clock instants | It would save about 10 ms, and only with clocks that agree within 5 ms |
| Splitting the payload in C | It takes 0.45 ms, or 3% of a gateway's loop |
