# Independent check of the promises, before release 0.8.0

A reviewer (a model) who wrote none of the code recorded what real clients sent and received while nodes failed, and checked that record.
Promises 1, 2, 3 and 5 held in every history. One run of `faults.toml` missed the test bed's 60 s for a rejoin. Promise 4 was not checked.

Eleven of the 16 final runs used b31e3810. Five used cc130ae4, whose only change in the store is two lines of its status. The harness is not in the repository.

## Method

Every node was a process with its own network namespace and its own ext4 image. So a revert replaced blocks, and a power loss dropped all that was not fsynced.
Eight SDK trainers submitted every 0.1 to 20 s, up to four times less often in some scenarios, and two had slow links. Four more clients used the HTTP API. They never uploaded an update again
to repair it, and also sent stale, conflicting, duplicate and replayed updates. K was 4, and S 12 to 32 unless stated. The model had 55,000 parameters, or 2.1 million in four slices.
In nearly all scenarios, one trainer or the aggregator at a time was killed, paused or cut off, and trainers were also wiped, reverted or lost power.

The checker imports nothing from the product. It verifies the hashes, and rebuilds the models from the deltas with a decoder that was written from [the format](../docs/formats.md).

| Scenario | Faults |
|---|---|
| 3 and 5 replicas | The largest minority is killed, paused, cut off, wiped, reverted or loses power. All lose power while a minority is wiped or reverted. A majority is cut off. A rollback |
| A majority that lacks a write, of 3 and of 5 | One holder is wiped or reverted, the other holders stop, and the lagging replicas reconnect |
| 5 storage nodes | Two are killed, paused, cut off, wiped or reverted. All servers lose power while two nodes are wiped. All nodes stop |
| Overlapping faults, in three configurations | Random nodes fail within 4 s, with disk faults up to the limit |
| A false signer, of 3 and of 5 | A patched replica signs everything. It forges heads, outcomes, acknowledgements, refusals, snapshots, downloads, steps, copies, pins, the best version and evidence for a halt. With 5, another replica fails too |
| A false storage node | It forges outputs, its inventory, downloads, acknowledgements and refusals, or scatters nothing, while another node fails |
| Backup and restore | All disks are lost, then a majority's, then all are reverted |
| A long run | S is 128, and two trainers and a replica miss 140 versions. Segments have 64 versions, by a patch |
| Upgrade from af5f695 | The changelog's seven steps under load, then storage nodes, disk faults and a rollback to a pin of 0.7.0 |
| Membership | Two replicas are replaced, and two storage nodes revoked |

## Results

The 16 runs had 3,936 versions, 384 injected faults and about 5,000 false answers or omitted writes. The cores were about 90% busy or more in 14 of them.

| Promise | Check | Count | Result |
|---|---|---|---|
| 1. No acknowledged update is lost | It has one outcome, with a weight or a true reason, or is pending in the last versions. `payload_unavailable` counts as a loss | 17,487 | Held |
| 1. Outcomes are true | Each final answer equals the chain's record, and each `pending` was current | 29,091 | Held |
| 2. One chain | Parents and numbers; only updates that a client sent; the same chain at each honest replica | 3,920 | Held |
| 2. One model per number | Each read's hash; each downloaded model against the checker's own | 76,926 and 2,111 | Held |
| 2. Readers never go back | Also after a trainer's restart, wipe or revert | 93,702 | Held |
| 2. A first read is current | Against every earlier read of any client | 7,876 | Held |
| 3. Staleness, and one update per trainer | At the submit and at the merge. The store refused 1,011 as `too_stale` | 17,481 | Held |
| 5. A commit within 60 s | After a majority's outage, the time counts from the start of its processes | 3,519 | Held, 17.1 s at most |
| 5. No wrong version | The aggregator and `volary audit`, which use the product's step | 16 audits | Held. 32 versions of the restored store were not recomputed |
| No commit without a majority that has every write | No new version for 5 to 15 s | 9 | Held |
| Pins and the best version | Each certified state has every confirmed pin, and no forged version | 3,634 | Held |
| A restore uses no number again, and a reverted store halts | Readers continue, and pins keep their bytes | 3 | Held. It lost 120 updates from around and after the newest source, and the audit listed no other |

| Shipped scenario | Cores | Acknowledged | Longest commit gap | Result |
|---|---|---|---|---|
| `random_faults.toml` | 4 | 4,870 | 9.2 s | Passed |
| `storage_faults.toml` | 4 | 1,641 | 6.3 s | Passed |
| `faults.toml` | 3 | 11,002 | 19.8 s | **Failed**, though the promises held |
| `faults.toml` on cc130ae4 | 6 | 31,841 | 13.5 s | Passed |

In the failed run, a replica of `sequential_wipes` was `ready` just after the limit of 60 s. It served after about 16 s, and commits paused for at most 2.4 s meanwhile.
The likely cause is a shortage of CPU on a loaded machine, with 256 versions of updates to fetch. With twice the cores, the same seed merged 50 updates/s instead of 17,
and the two other wipes took 11 and 34 s instead of 35 and 54 s. So the scenario's stated minimum of 2 cores is too low on a busy machine.

23 earlier runs, from d0c1b2db to b635aeb6, found no broken promise. One had 2,233 versions with segments of the real size. They found that a restore rejects
pending updates as `stale` whatever their age, which the manual now says.

## The check can fail

| Change | Reported |
|---|---|
| 20 edits of a passing history, such as a dropped update or a lower read | All |
| The product without `fdatasync` | Lost payloads in both scenarios in which all servers lose power. Random overlapping faults missed it. `tests/storage/test_power_loss.py` now catches it |
| Clients that accept one signature | A forged outcome, an acknowledged update that was `unknown`, and a stalled store |

Two runs with a false signer were incomplete and were repeated. In one, the patch no longer fitted a method. In the other, no client downloaded from the liar during that lie.

## Not covered

- Promise 4, privacy, access rules, certificates' renewal, and the values of quality figures.
- Separate machines, wrong clocks and full disks, except for the last two in the shipped scenarios. No run had over 64 trainers or 4.2 million parameters.
- `volary train` and relays, except in the shipped scenarios. The upgrade used SDK trainers.
- Reverts that include memory, a replica that lies inside Raft, and two liars at once.
- Reads between the revert of all disks and the restore, which is outside the fault model.

## After the fixes for release 0.9.0

`test_promises_hold_under_faults` passed 20 of 20 times, three at once on 11 cores of a busy machine. `faults.toml` passed on the fresh seed 52811, with 37,449 merged updates and a longest gap of 14.5 s.
An independent tester (a model) with its own checker found no violation in 103 faults and 516 acknowledgements with storage nodes. That was before the last fixes, which its reading of the code led to.

A rolling upgrade from 0.8.0 with the benchmark's defaults kept its data, verified versions 1 to 1,581, and had at most 4.0 s between seals. It exited with 1, since the AUPRC fell steadily from 0.438 to 0.395.
The fall began while every replica and trainer still ran 0.8.0, so it is probably the decline without attackers. No control was run. With phases of 16 s the benchmark passed.

## On the release's last store code

Another independent tester (a model) checked 26,554 acknowledged updates and 2,974 versions under 229 faults with its own checker, which caught six planted violations. It found no loss, and two stalls on routes that drop large packets, which are fixed.
After the last change to the store, its load passed again on a fresh seed, with 4,898 merged updates at K = 32 and a longest gap of 13.7 s. So did `faults.toml` (seed 47629) and `storage_faults.toml` (seed 36251).
Three rolling upgrades from 0.8.0 with faults, by a further tester (a model), lost none of 2,266 acknowledged updates.

One lead from the code was not reproduced in two runs. Before `require-certificates`, an upgraded trainer's signed retry makes a replica refuse its peers' unsigned copy of that update, which could stall commits after a crash.
