# The control path at 5,000 trainers

[The cost of a request](request-cost.md) continues this work, and has the later figures.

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
| Downloads get 110 MB/s less three times the replica's replication rate, and at least 40 | The fixed 40 MB/s, under which 300 banks need 246 s for the model |

| Not built | Why |
|---|---|
| One signature per batch of acknowledgements | Batches hold 2 to 4. It would save about 7% at saturation, and every client would need paths |
| etcd watches | The scan runs in etcd's process, which uses 0.2 to 0.35 cores and is not the limit |
| Heads once per bank through the relay | It would remove three quarters of the polls, and is the largest gain left. A relay would have to carry its peers' reports, outcomes and freshness proofs |
| A second process for TLS and polls | It needs the view and the publication in both processes |

## Results
Real processes on one 32-core machine, with another load run on its other 11 cores. The command is in [the manual](../docs/performance.md#store-with-5000-trainers).
Only the first two rows ran alternately, and they ran for 65 s. Each p99 is that of 5 s. No finished run broke a promise.

| 5,000 trainers, 250 updates/s | p99 with five replicas, s | Peak p99 after two die, s | Merged/s | New connections/s per replica | Seal to commit, s |
|---|---|---|---|---|---|
| 0.7.0, three runs | 0.25 to 1.6 | 4.0, 3.8, 6.5 | 250, 248, 247 | 42 to 44 | 1.0 to 1.1 |
| The first four changes and the [race](failover-policy.md); two of three runs finished | 0.5 to 1.1 | 30, 29 | 178, 163 | 250 to 295 | 7 to 8 |
| With interim responses; one of three finished, on a contended host | 0.6 to 1.5 | 30 | 159 | 114 | 9 |
| All changes; two of three finished | 0.5 to 0.8 | 20 and rising, 12 | 188, 232 | 68, 55 | 6 to 7 |

A run that did not finish reached its time limit of 160 to 175 s, where 0.7.0 needs 122 s. Its output was lost, so it may have been the worst.
The generators' event loops lagged by 8 ms at p99 in the last row, so they were not the limit.

**With two replicas down the store is still worse than 0.7.0.** The event loop averages 0.82 cores against 0.64. Once it saturates, a commit takes 7 s instead of 1,
probably because it needs many iterations of the loop. With exactly a majority left, one late signer also fails a whole batch: 95 and 861 polls ended that way, and their clients
moved to another replica. The next steps are heads through the relay, a shorter commit path, and a retry of that signer.

At 50M parameters two runs shared the machine and its disk, so neither is comparable with the earlier figures.

| Run | Cores | Result of three runs |
|---|---|---|
| 100 updates/s offered | 21 | **68, 66 and 53** merged/s, p99 21 to 22 s. Alone on 32 cores, the figures before these changes were 71 to 86, and 0.7.0 had 106 to 108 |
| `--rate 40 --cold-start 300 10` | 11, with generator lag of 63 to 141 ms | **One bank in three runs finished** within 165 s. Replicas sent 71 to 86 MB/s, about half of it chunks. Peak p99 was 43, 26 and 17 s |

Those runs gave downloads all that replication left. That showed no gain, and it has a feedback: downloads slow the pushes, whose lower rate admits more downloads.
The factor of three restores the earlier 40 MB/s from about 26 updates/s on. The cold start is not measured with it, also on an idle store.
With it, and alone on 32 cores, 100 updates/s offered gave **74, 85 and 60** merged/s with p99 of 12, 10 and 18 s. That is no gain over 71 to 86, and the worst run is worse.
The event loop was 85% to 90% busy with about 90 MB/s of payloads, which none of these changes addresses.

A rolling upgrade from 0.7.0 with old trainers (`python -m benchmarks.upgrade`, phases of 35 s, a busy machine) lost nothing. Its longest gap between seals was 13 s.

## Timeline of a commit at 50M parameters
Real processes with 100 updates/s offered, as in [the manual](../docs/performance.md#store-step-and-sdk-at-50m-parameters). Three runs of each release alternated on one
32-core virtual machine whose host had other tenants. Temporary log lines marked the stages. Times are medians over versions 2 to 7 of each run, at the replica that committed.

| | 0.7.0 | This release |
|---|---|---|
| Merged updates/s | 89, 96, 78 | 75, 78, 77 |
| Acknowledgement p50; p99, s | 1.6 to 4.0; 6 to 16 | 3.3 to 4.9; 8 to 14 |
| Seal to the end of its own step, s | 3.3 | 3.2 |
| Wait for the quorum's signatures, s | None | **1.4** (0.8 to 3.5) |
| Replication of the result and the ledger write, s | 1.0 | 1.0 |
| Seal to commit, s | 4.5 | 5.9 |
| Cores of the step process, per replica | 0.5 to 0.9 | 0.8 to 0.9 |

The gap is 13%, and not the 30% that runs on different machines suggested. On another machine, one run of each gave 60 for 0.7.0 and 74 for this release.

**The added time is a serial stage: the wait for the third signer.** That signer is often late because it lacks payloads. A replica that lacked 1 to 45 of about 500
took up to 5.7 s to fetch them before its step. A spare signer starts after 3 s and needs 2.5 s more. Even after the third step has ended, the certificate takes about another 0.5 to 1 s.
Shared cores are not the cause: a run uses 11 of the 32 on average, and in 0.7.0 two to five replicas also computed most steps.

That the stage lowers the rate is an inference. Each of the 1,200 trainers waits for its outcome, so the rate is 1,200 divided by the time from one submit to the next,
which is about 15 s. A tenth of that is the wait for signatures.

| Experiment | Merged updates/s | Conclusion |
|---|---|---|
| Spare signers and the next committer start after 15 s instead of 3 | 79 (one run) | No clear change |
| Links of 2 Gbps | 109, 75, 84 | The first run suggested that the link is the cause, but the others did not repeat it. They ran while the virtual cores waited for the host's (62 and 297 s per pair of runs, against 2 s), so it is undecided |

Both releases also waste bytes once acknowledgements queue. This one received 101 to 104 MB/s per replica, although its updates amount to 83 to 87. In each run, 1,100 to 2,200 retries found that their
replica lacked the payload, probably because it had refused the upload as `overloaded` after the body was sent. The rest is probably payloads that repair fetches while their pushes are still queued.
The run at 109 updates/s had no refusal and no excess.

Nothing was changed, since a gain of 10% is within the range of these runs. The next steps are to choose as signers the replicas that hold every payload, to start the result's replication
while the signatures are outstanding, to admit an upload before its body is sent, and to send a step's missing payloads ahead of queued pushes. Measure them on separate machines.
