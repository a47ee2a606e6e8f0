# Following the ledger with a watch

## Problem
A replica polled etcd: every key ten times a second, the head and the seal every 25 ms during a step, and the statements' keys for each request to sign.
At 80 updates/s that was 30 to 56 reads a second per replica. etcd scans every inbox key for a refresh, and a full buffer was noticed up to 100 ms late.
[An earlier decision](version-latency.md#reads-from-the-local-member) had rejected a watch as a hint, since it needs a stream and a reconnection.

## Choice
Each replica holds one watch on the ledger's prefix at its own member, and applies the events to its view. The watch is more than a hint, so it must omit nothing.
Every write to this etcd is under that prefix, and no key is deleted, so the events' revisions are consecutive. A gap, a deletion or a divided revision ends the stream. The next one starts with a read of all keys.

| Read | With the watch |
|---|---|
| From the quorum, with or without a barrier | It fetches only the revision, with the same guarantee as before, and waits until the view has reached it |
| By the signer of an acknowledgement | None. It waits until the view has the trainer's sequence number |
| For readiness | Every 0.25 s instead of 0.1 s. The limit of 2 s is unchanged |

A wait ends after 0.25 s, and all keys are then read as before. So a late or silent watch costs time only. A stream lasts at most 60 s, and ends at a leader change and at a reload of the view.
SQLite has no watch. The supervisor closes the stream before it stops etcd.

## Result
With the set-up in [the replica's event loop](replica-loop.md#each-change), three runs each:

| | Reads of etcd per second | etcd, ms/s | Event loop, ms/s |
|---|---|---|---|
| Before | 35, 31, 31 | 258, 254, 275 | 264, 275, 299 |
| With the watch | 3, 3, 3 | 226, 223, 230 | 268, 270, 292 |

**Wrong guess:** that the event loop would gain. Each of the store's writes is now a message to every replica, which costs about as much as the reads did.
So the loop's cost follows the number of writes, and it fell only when [those were merged](replica-loop.md#each-change). The watch's own gains are etcd's 14% and a seal or commit that is seen at once.

`tests/store/test_ledger_watch.py` has irregular, silent, late and broken streams.
