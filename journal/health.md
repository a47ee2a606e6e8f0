# One health for the dashboard, the status and the metrics

## Problem

The dashboard of 0.5.0 showed health that was not there. With every replica dead for 70 s it showed three green `ready`
and "Since last commit 1 s". With 8 of 30 trainers running and K = 12 it showed "Trainers 30" and 36 commits a minute.
When only the answering replica had lost its quorum, it reported an outage while the others committed.

## Decisions

One pure function, `assess_health`, turns a status into problems. The page, the command and the metrics print its result.

| What makes a trainer active | Verdict |
|---|---|
| An outcome in the last 64 versions | Rejected by calculation: a trainer with a period of 15 min submits once in 75 versions of 12 s. During a stall the window never moves |
| A pending update | A dead trainer's update stays pending for the whole stall |
| A heartbeat in the ledger | Not built: one per 15 s from 1,200 trainers is 80 transactions a second, twice the submits |
| A head poll or a submit at any replica in the last 30 s | Chosen. Trainers already poll, also those of 0.5.0 |

Replicas copy contacts from each other every 3 s, as ages. An age counts back from the start of the request. Counted from
the response, each exchange would make a contact more recent by the response's transit time. The same exchange carries
the expiry of each presented certificate, which the roster does not hold. A trainer whose training loop hangs still
polls, so during a stall a trainer without a pending update is `idle`.

The usual failover did not fit the status, because a replica without a quorum answers it successfully, and because
sequential timeouts grow to 20 s for each hung replica. The client starts the next request after 0.5 s and takes the
first current answer, or else the least old one.

A few silent trainers are no warning, since 1,200 trainers would keep the line yellow. A bank with none active is one.

## Wrong guesses

Screenshots showed two faults that the first tests had passed. The page said "Healthy" with two whole banks silent. And
under the red line of a stale page, the gray trainer table still said "active, 0 s ago"; its ages now advance.

## Measurements

One test bed run: 3 replicas, 30 trainers, K = 12, shaped links, Chromium sampled every second, on a loaded machine.

| Fault | The top line |
|---|---|
| `peer_partition` of the answering replica | A warning that names it, from another replica; never an outage |
| All replicas paused | "No answer", 5 s after the last response |
| Two replicas killed | No quorum, with figures marked as 2 s old and rising |
| 22 trainers killed | "8 of 30 trainers active, 12 needed" after about 30 s; the stall, and rates of 0, after 62 s |

With 1,200 trainers in the roster, a status takes 4 ms of CPU time. An admin's document has 118 KB, one exchange of
contacts 79 KB, and a change of the filter takes 9 to 81 ms including layout.

## What the status waits for

| `status` waits for | Meaning |
|---|---|
| `updates` | Fewer than K updates are pending. The text says if the roster has fewer than K trainers |
| `step` | The next version is being computed |
| `payloads` | Sealed updates were lost from every reachable replica, and their trainers must upload them again |
| `quorum` | No majority of the replicas is reachable |
| `catch_up` | The replica that answered is still joining the others |
| `disk_space` | Too many replicas are below `min_free_disk_bytes` |
| `recovery` | The store halted, because a client proved a loss |

## Replica states

| `state` in `Status` | Meaning |
|---|---|
| `ready` | Serves every request |
| `starting` | Has not yet caught up, after a start or a rejoin |
| `repairing` | Serves, but is still fetching retained data |
| `no_quorum` | Its etcd member has had no contact with a majority for 2 s, or it cannot open connections to a majority |
| `disk_full` | Refuses submits |
| `lagging` | Cannot index the newest version, and refuses head polls |
| `unreachable` | Does not answer the replica that reports |

## Unknown activity, lost work and data problems

Three more ways to a green line were found on real processes. A replica that returned during a stall could not yet tell which trainers ran, so it reported no problem
for 9 s. A trainer that discarded all of its work kept polling, and so was active. A trainer whose data refresh failed trained on deleted records.

Unknown activity is now a warning of its own. The cost is a yellow line for up to 10 s after an outage, if any trainer has not reconnected.

| How a trainer tells the store | Verdict |
|---|---|
| In its update or its holdout report | Such a trainer may send neither |
| A request of its own | After a replica's restart, a connected trainer would look healthy until its next request |
| In the head poll | Chosen. The contact and the report arrive together, and replicas copy them together. A healthy trainer adds no byte |

The report holds codes and counts only, since an error's text can name a path or a value. Rejections come from the chain, so a poisoner cannot hide them.
One discard or rejection is normal, so a trainer is `failing` after three in a row, or after one if it has no known merge. A rollback drops everybody's work, and does not count.

A trainer whose loop hangs was `idle` only during a stall. It now also is after 30 minutes and S versions without an outcome.

With 5,000 trainers, assessing the activity takes 13 ms of CPU time, against 6 ms before.
