# Which replicas sign, commit and publish a version

## Problem
The first three ranks computed a step, and the first committed it. So each version waited for the slowest of three replicas, and one machine in five is usually slow.
At full size, a version took 0.4 s longer than its committer's step (median of 33 versions).

## Choice
Every ready replica computes each step at once, and the first to finish commits. One that has been asked for its signature leaves the commit to the caller for 0.5 s per rank.
The request is only a hint: a replica that asks and never commits costs that time. Seals are 20 ms apart per rank instead of 300, since a lost race costs one transaction.

It costs five steps instead of three, as steps over 1.5 s did before. With storage nodes, those compute once and send their outputs five times.
A signer still stores a version before it signs. A first form signed sooner, but a committer could then have withheld a certified version's only copy.

## Gains
Five replicas on five cores of a busy machine, 1M parameters, K = 48, no storage nodes. Medians of three alternating runs, in seconds. A busy loop is emulated by a sleep in each iteration.

| Change | Measure | Before | After |
|---|---|---|---|
| All compute, and the first commits | Seal to commit, with 30 ms per iteration at two replicas | 0.38, 0.42, 0.47 | 0.08, 0.14, 0.12 |
| The index takes the record from the step; the head's certificate starts with its publication, in a queue apart from fresh heads; a signer does not read etcd | Commit to certified head, with 10 ms per iteration at all | 0.38, 0.41, 0.37 | 0.24, 0.23, 0.24 |
| | Seal to commit in the same runs | 0.41, 0.52, 0.44 | 0.48, 0.46, 0.49 |
| A replica does not wait for a write that has lost its race | Start of its step after the seal, at round trips of 60 ms | 0.36 to 0.39 in one trace | Not measured |

At full size, the time beyond the committer's step is now 0.11 s.

## What failed
Each ran on alternate versions of one run that saturated the five cores, with 160 to 240 updates/s.

| Attempt | Result |
|---|---|
| Members get 1 ms per iteration instead of 20, from the step's end until the head is certified | First read 0.11 instead of 0.23 s after the commit, but the median read 0.50 instead of 0.43 |
| A late timer wakes more polls, up to 32 | Median read 0.89 against 0.91 s |

On saturated cores the time is the wait for a core and for the peers' requests, and no order of the members' work changes it.
