# Interleaving test: the store's own code on a seeded event loop

## Problem
The ledger's safety rests on 21 comparisons in 8 types of transaction, each decided on a view that may be old. Fault
runs on real processes rarely produce the orders that those comparisons exist for, such as an amendment that times out
and lands between another replica's step and its commit.

## Choice
`tests/support/interleaving/` runs three replicas made of the real `Ledger`, `Submissions`, `Outcomes`,
`WitnessChecker`, `Committer`, `PayloadRepair`, `PayloadCollector`, `ReplicatedBlobs`, `ChainIndex`, `Publisher`,
`RosterChanges`, pin procedures and step, on an event loop with virtual time. etcd, disks, the network and signatures
are in memory. A schedule is 60 random requests and faults with K = 2 and 3 trainers, then a period without faults in
which exactly K trainers must commit within 60 s. A separate specification checks every transaction, payload deletion
and answer. In half of the schedules each replica's step returns different bytes, so safety cannot rest on determinism.

A separate model of the protocol was not built: it would run faster, but would have missed all four bugs below, which
are in the code around the transactions.

Not covered: wiped disks, a changing set of replicas, etcd and its supervisor, HTTP, the SDK, and delta retention.

| | CI | `python -m tests.support.interleaving.exploration --first-seed 115000 --schedule-count 30000` |
|---|---|---|
| Schedules | 2,000 in 22 to 31 s on 2 cores of a shared AMD EPYC | 30,000 in 4.5 minutes on 3 cores |
| Events | 756,473 | 11,463,866 |
| Acknowledgements, versions | 13,322; 5,313 | 203,187; 81,202 |
| Crashes, late transactions, stale reads | 1,459; 856; 9,914 | 22,801; 13,817; 144,869 |
| Violations after the fixes | 0 | 0 |

## Removing each comparison
Cells give the schedules, of the 2,000, that violate an invariant when that comparison is skipped.

| Transaction | Key that it writes | `head` | `seal` | `roster` | `control` |
|---|---|---|---|---|---|
| Submit | 857 | redundant | 236 | 193 | 337 |
| Seal | 437 | redundant | | 109 | 68 |
| Amend | 45 | 13 | | | 9 |
| Commit | 599 | | 21 | | 77 |
| Roster | 360 | | | | 73 |
| Pins | 118 | 14 | | | |
| Control | 115 | | | | |
| Create | 1,738 | | | | |

- Submit, `head`: the head never falls while etcd keeps its writes. The comparison stays for a rolled-back store.
- Seal, `head`: the head moves only after a new seal, which the comparison of `seal` detects.
- Neither was ever the only failing comparison of a transaction, and the test asserts that.
- Amend, `head` protects only the ledger's copy of a committed seal, and no promise.

With uniform delays, 200 schedules missed three necessary comparisons. Slowing one type of transaction per schedule
found two of them; the third needed a destroyed payload that returns from a backup. The test reruns only the seeds in
which a comparison alone decided a transaction, so the 19 removals take a few schedules each.

## Bugs that schedules found

| Rate | Bug | Fix |
|---|---|---|
| 1,569 of 10,000 | After a lower S or a recovery, a stale pending update blocked its trainer and did not count towards K. Without spare trainers no version was ever sealed again | Such a buffer is sealed as discarded. Merging fewer than K would break promise 4, and overwriting the entry promise 1 |
| 3 of 10,000 | `not_a_member` and `too_stale` were taken as permanent. Between two roster changes the collector deleted a payload whose paused submit then entered the inbox | A submit is bound to the roster under which it stored the payload |
| 55 of 10,000 | A roster change could land on a halted store | `replace_roster` checks the view that it compares |
| 1 of 30,000 | A retry joined a save whose barrier read preceded it, and got `too_stale` for an update that was saved | Such a refusal is confirmed with a new barrier read |

The second and fourth are too rare for 2,000 schedules, so `tests/store/test_recovery_from_faults.py` forces their order.

## Bugs that reading found
Each has a test that failed before its fix.

| Bug | Fix |
|---|---|
| The collector could delete a copy that was written after it decided. 6,000 schedules did not reach this | It deletes only the record that it listed |
| A replica that could not write its index kept answering polls with an old head, so its trainers stopped | State `lagging` after 5 s; polls fail over |
| A damaged index page or manifest crashed the replica at every start. A lost row made an honest witness halt the whole store | Manifests carry their hash, a loss is confirmed in the blobs, and the index rebuilds in process |
| After a power loss, a torn second copy of a payload hid the intact first one | The scan verifies a duplicate |
| A bad sector was never repaired. A snapshot that did not fit ended retention before its deletions | EIO counts as corruption; deletions continue |
| One member's connections and manifest reads were unbounded, and abandoned downloads kept their share of the rate | 128 connections, 16,384 manifests/s; the share is returned |
| A very large `max_trainers_per_bank` rate-limited every trainer until a restart | At least 1 submit/s |
| One replica with an invalid certificate plus one busy replica ended a client's call for good | Final errors are counted against all replicas |
| A relay's deeply nested JSON error stopped its bank's other trainers | `RecursionError` is an invalid response |

Seen by reading, not reproduced and not fixed:
- After `delta_versions` is raised, replicas advertise deltas that they have deleted, until the head has moved on.
- A changed outcome row in the index, as opposed to a lost one, is served as it is. `volary audit` reads the records.
- Connections that never send a request are limited only by the 300 s idle timeout.

## Inbox writes in flight
p99 of the inbox write, from the real `Batcher` in virtual time with Poisson arrivals at one replica:

| Transaction | Submits/s | 1 | 4 (before) | 8 | 16 (chosen) | 32 |
|---|---|---|---|---|---|---|
| 5 ms | 400 | 10 ms | 7 ms | 5 ms | 5 ms | 5 ms |
| 160 ms | 8 | 330 ms | 209 ms | 176 ms | 176 ms | 176 ms |
| 160 ms | 40 | 330 ms | 252 ms | 211 ms | 176 ms | 176 ms |
| 160 ms | 400 | overload | 292 ms | 225 ms | 220 ms | 191 ms |

More in flight means smaller batches. On 3 real replicas sharing 3 saturated cores, etcd used 0.17 to 0.18 cores with
either 4 or 16 (two 12 s runs each; too short to compare latency).
