# Fault testing

## Problem

The store's unit tests run in one process and were written with the store. The promises need a check from outside, by
someone who did not write it, that fails when the system is wrong. The first checker covered the chain and the
acknowledgements under SIGKILL only. It could not see a wrong version, wrong parameters at a reader, or an answer that
the SDK's failover had hidden.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Partitions | A proxy per pair; netem; `ip rule ... blackhole` in the launcher's router namespace | Rules. They drop silently, select by direction and port, and need no change of URLs. The test kernel has no netem, so 80 ms round trips were tested on separate machines |
| Lost acknowledgement | A hook in the replica; dropping its packets to trainers | Dropping. Requests on pooled connections still arrive. The replica's log proves that it saved 1 to 10 updates per fault |
| Full disk | RLIMIT_FSIZE; a loop device; tmpfs | A tmpfs that is shrunk and kept full: real ENOSPC for etcd, SQLite and blobs, with no privilege beyond a user namespace. Only the replicas that will be filled get one, so the others pay for fsync |
| Clock skew | Time namespaces; libfaketime; replacing `time.time` | Replacing. Time namespaces do not offset the wall clock, and libfaketime would be a dependency that etcd bypasses. TLS validity under skew is therefore untested |
| Mid-step | Sleeping; a hook; observing | A step takes 40 ms, so a timed kill misses it. The step process is stopped when it has an event loop, and the aggregator runs in a wrapper that stops itself |
| Undetected rollback | A device-mapper snapshot; a copy plus `volary etcd trust` | The copy. It looks to the start gate like a block-level rollback |
| No wrong version | `volary audit` at the end; recomputing during the run | During the run, since payloads expire. Every version is recomputed |
| Replica answers | Through `StoreClient`; one raw client per replica | Raw. The SDK discards a lower head and retries elsewhere, which is right for users and hides the violation |

Each fault must observe its own effect. That caught two faults that had none: corrupting a checkpoint that the SDK had
not written yet, and dropping connections that all stayed idle (5 times). The second now also
drops new connections until one is used.

## What it found

| Finding | Evidence | Fix, and its own effect |
|---|---|---|
| Killing the step process in a step ended the whole replica | The first run, at 36 s. Under uvloop, `communicate(b"")` raises RuntimeError on a closed pipe | Close the pipe and wait. The fault now adds 0.2 s |
| Promise 5 broke after a crash on 2 Mbit/s | 69 s without a commit: the trainers downloaded up to 120 s of deltas again before their first submit | Deltas that took over 0.5 s stay on disk until the next checkpoint: 69 s to 23 s. Rejected: a checkpoint per delta (200 MB every 12 s), and training on the old checkpoint (the loop would see a lower version) |
| A relay that never grants the upload lease cost 22 s per update | Six trainers, 1 MB updates, 3 gaps each. Honest relay: 40 s. Lying relay: 57 to 58 s | Wait 8 s while the store starves: 43 to 48 s with the lying relay, 39 to 42 s with an honest one |
| A replica behind an outbound firewall stayed in the step ranking | etcd works over inbound connections, so it reported `ready`, and every fifth version waited 3 s. Added gap: 2.7 s, and 4.8 s on 2 cores | It reports `no_quorum` when it cannot call a majority. The worst added gap did not fall (2.6 and 2.9 s), since detection takes 1.5 s; the change only stops the delay from recurring, which was not measured |
| A replica's memory grew in the soak | 184, 222, 242, 253, 261, 281 MB per 5 minutes | See below |

No run of the unchanged system showed a safety violation.

### Memory

A sampler in the replica showed more `SSLProtocol` objects than descriptors (274 against about 200), and a heap of 124
MB with 86 MB in use. Each connection has a 256 KiB buffer. The table of callers kept closed transports until it had
doubled, and glibc raises its mmap threshold after the first free, so the buffers came from a heap that never shrank.

| Change | Resident memory |
|---|---|
| None | 148 MB after 4 minutes, 281 MB after 30 |
| `MALLOC_MMAP_THRESHOLD_=131072` | 117 MB after 4 minutes. Not adopted: every 1 MB payload would be mapped and faulted in anew, on the critical path |
| Prune closed transports at 6% growth, and `malloc_trim` every 30 s (adopted) | 157, 174, 180, 184, 190, 191 MB per 5 minutes |
| The same, and `gc.collect` every 30 s | 180 MB against 182 MB after 19 minutes. Not adopted |

The two adopted changes were not measured separately. The number of Python allocations is flat after 6 minutes, so the
remaining rise is probably heap fragmentation. Both later soaks ran with the sampler, the first without.

## Wrong guesses and a miss of the checker

- The checker missed one of two runs without the start gate. Two replicas formed a quorum without the newest writes, and
  clients halted it. The third replica then returned, and its log won, so no update was lost in the end. The SDK retries
  `halted` silently, so the history showed only a 24 s gap. The per-replica clients now record that refusal, and 4 of 4
  further runs were reported.
- "Acknowledge before replication" needs the trainers' disks wiped too. Otherwise they upload the lost payload again.
- "Commit without the compare" cannot fork two racing replicas, since they compute the same bytes. It does harm only
  when a paused step writes an old head, so that case pauses the step process.
- Acknowledgement p99 for a paused replica first read 13 s. It counted trainers whose own bank was partitioned.
- Three runs on one 8-core machine reached 22 to 32 updates/s. They passed, but the figures are from one run per
  machine.
- With all six relays of a 2 Mbit/s bank withholding, and the trainers then restarted while several versions behind,
  nothing committed for 159 s: the first `synchronize()` waits for the head, and the bank downloaded each delta six
  times. Those trainers are not honest, so this is outside the promise. sdk-relay.md has the later fix.

## A fault that had no effect

In `--scheduled-seeds 0 --random-seeds 101 102 103 104` at f151f24 there was no violation, but the run failed: one
`lost_acknowledgement` never took effect. Earlier faults had left that replica with five trainers. Each attempt began
right after an acknowledgement, when that trainer was pending and could not submit. Attempts now start after a random
delay; the attempt count, the interval and the success condition are unchanged. The same seeds pass at 04b3ab0 with 219
faults and a longest commit gap of 5.0 s. The window that an attempt must hit is still short at a replica with one
trainer, so this error can recur. It cannot cause a false pass.

## The checker's violations and the tests behind the promises

Every test bed run gives its history to a checker, `volary.testbed.checker`, which reads only what clients sent and
received. Checks marked * need an [audited run](../docs/faults.md#audited-runs).

| Promise | Violation | Meaning |
|---|---|---|
| 1 | `update_lost`, `update_repeated` | An acknowledged update has no outcome and is not pending, or has several |
| 1 | `update_unknown`, `store_halted`* | A replica denied an acknowledged update, or reported lost data, even briefly |
| 1 | `payload_lost` | An update was rejected as `payload_unavailable` |
| 1 | `update_skipped` | An update submitted after another's acknowledgement reached a version first |
| 1 | `outcome_mismatch`, `reason_missing`, `weight_not_positive` | An outcome contradicts the chain or is incomplete |
| 1 | `invalid_update_saved`, `sequence_reused` | A forged or incomplete update was saved, or two with one sequence number |
| 2 | `chain_broken`, `fork`, `update_not_submitted` | A wrong parent; a head that is not in the chain; an update that nobody sent |
| 2 | `version_decreased` | At a trainer, or at one replica* across its restarts |
| 2 | `model_mismatch` | A trainer's parameters or a replica's snapshot* differ from the version's |
| 2 | `export_failed`* | A replica could not rebuild the head or a pinned version from its own disk |
| 2 | `audit_finding`* | `volary audit` failed with the trainers' signed acknowledgements |
| 3 | `stale_update_saved`, `refused_update_saved` | A stale update was acknowledged, or saved after its refusal |
| 3 | `stale_merge`, `base_version_mismatch`, `trainer_repeated` | A version breaks the staleness or the per-trainer limit |
| 3 | `undone_work_merged` | An update with a base before a rollback was merged after it |
| 5 | `commit_gap` | No merge for 60 s while a majority and K honest trainers were up |
| 5 | `trainer_stalled`* | A trainer that was up for the last 60 s fell that far behind, or has no answer to a submit |
| 5 | `wrong_version`*, `version_not_recomputed`* | Recomputation gives another hash, or the store did not serve the inputs |

| Test | Covers |
|---|---|
| `tests/testbed/test_faults.py` | The checks above under 18 faults, in 75 s |
| `tests/store/test_interleavings.py` | Promises 1, 2, 3 and 5 on the real ledger code, in 2,000 seeded schedules with crashes, late transactions and stale reads |
| `tests/store/test_supervisor_recovery.py` | The start gate, a crash at every step of a rejoin, a lost majority |
| `tests/store/test_durability.py` | Retention, destroyed payloads, halt and recovery |
| `tests/operations/test_membership.py` | Replacing a replica, revocation |
| `tests/trainer/test_restart.py` | Reader monotonicity across a restart and a recovery |

### Sensitivity of the checker

`python -m benchmarks.faults.mutations DIR` removes one safeguard at a time. The unchanged system passes under the same
faults.

| Broken on purpose | Reported as |
|---|---|
| Acknowledge before replication | `payload_lost` |
| Acknowledge before the inbox write | `update_lost`, `update_unknown` |
| Submit without the compare | `sequence_reused`, `update_lost`, `update_skipped`, `trainer_repeated` |
| Commit without the compare | `version_decreased`, `update_lost` |
| Skip the start gate | `store_halted`, and `update_lost` in most runs |
| Commit other bytes than the step's | `wrong_version` |
| Accept stale updates; merge them | `stale_update_saved`; `stale_merge` |
| Accept a future base | `invalid_update_saved` |
| Trust relays | `model_mismatch` |
| Never request partial work | `commit_gap` |

## How each fault is injected and observed

Each fault observes its own effect, and lasts beyond its duration until it has. The run fails if there is no effect
within 45 s, or if a replica is not `ready` within 60 s of its fault's end while a majority is up. In the table, R
stands for `replica` and `leader`, A for `aggregator`, S for `storage` and T for `trainer`.

| `kind` | Targets | Action | Observed effect |
|---|---|---|---|
| `kill` | R A T S | SIGKILL of the node and its children, then a restart. If it hits every replica, their records in shared memory are deleted, as by a power loss | The exit code |
| `pause` | R A T S | SIGSTOP, then SIGCONT | Process state T |
| `kill_mid_step`, `pause_mid_step` | R A S | The same between receiving a sealed buffer and having its result. With storage nodes, a replica stops within 0.1 s of passing the buffer to its driver, so not in the later rounds | A step in progress |
| `clock_skew` | R A T S | A restart with Python's wall clock off by 30 s, an hour or a day. etcd and TLS keep the true time | The time in its log |
| `partition` | R A T S | Packets to and from all other sites are dropped | Lost test datagrams |
| `peer_partition` | R | Only those of the other replicas; clients still reach it | The same |
| `partial_partition` | R | Only those of one other replica | The same |
| `one_way_partition` | R A T S | Only what it sends, or only what it receives | The same |
| `blocked_inbound`, `blocked_outbound` | R | Only the connections that others open, or that it opens | A connection times out |
| `lost_acknowledgement` | R | Its responses to trainers are dropped; their requests arrive | It acknowledges updates meanwhile |
| `dropped_connections` | R A T S | Every open connection, idle or not, is dropped without a reset; new ones work | Retransmissions |
| `wiped_disk` | R T S | A restart with an empty directory | Deleted files |
| `sequential_wipes` | `replica` | Every replica is wiped in turn, each once the previous one is `ready` | Deleted files |
| `unreachable_payload` | T | The only intact copy of its next update is left on a replica that is down, and the trainer is down too | Commits continue |
| `old_disk` | R T S | A restart on a copy that is `duration_seconds` old | Files with newer content |
| `rolled_back_disk` | R | The same, in a way that the start gate cannot see, as after a VM snapshot | The same |
| `rollback` | R | An admin restores a recent or pinned version. With a duration, the replica crashes during the request | The new version |
| `corrupted_blob` | R T S | Bit flips in the newest blobs of each kind, which are then requested; in a trainer's checkpoint | Changed files |
| `full_disk` | `replica`, T, S | Its directory is a tmpfs, which is shrunk and kept full. A trainer may exit, and is restarted | ENOSPC |
| `wrong_proposal` | A | Proposes a wrong hash, and a wrong seal | The refusals |
| `stalled_proposal` | A | Seals, and never proposes | Its log |
| `altering_relay` | T | Flips a bit in each blob that it serves | Its log |
| `withholding_relay` | T | Claims progress, and serves no blob and no upload lease | Its log |
| `flood` | T | Races 8 updates with equal and consecutive sequence numbers at every replica | The responses |
| `replay` | T | Repeats acknowledged updates, reuses sequence numbers, and sends bases around the staleness limit | The responses |
| `forgery` | T | Sends another trainer's ID, a body that its ID does not name, a future base and a self-signed head | The responses |
| `abandoned_uploads` | T | Sends half a body, then resets the connection or leaves it open | Its log |
| `chunked_bodies` | T | Sends bodies in HTTP chunks or TLS records of one byte, on 32 connections to each replica | Its log |
| `pipelined_bodies` | T | Sends large requests behind a long poll, on as many connections | Its log |
| `held_downloads` | T | Repeats downloads or leaves them unread, on as many connections | Its log |
| `request_flood` | T | Repeats the most expensive requests, on as many connections | Its log |
| `anonymous_flood` | T | Sends chunks, requests or nothing without a certificate, on as many connections | Its log |
| `slow_connections`, `slow_link` | R; S for `slow_link` | Each connection to its API gets 64 kbit/s, or its whole link 0.5 Mbit/s | Delayed packets |
| `cpu_shortage` | R S | The node runs for 20 ms of every 200 ms | Process state T |

A fault that wipes or restores a drawn replica waits until a majority stays unaffected. With `members` it does not.

Random faults draw every combination of kind and target once before any is repeated; `replica` counts twice.
Apart from the majority losses, they affect at most a minority of the replicas at a time: each waits until enough replicas serve again. None
starts in the first 10 s or in the last 20 s plus `max_duration_seconds`.

## The clients and events of an audited run

With `is_audited = true` the launcher also acts as these clients:

- One downloads the payloads of every version and recomputes it. Set `store.retention.update_versions` to cover a
  minute or two.
- One per replica asks twice a second, without failover, for the head, the newest snapshot and the outcome of the most
  recently acknowledged update.
- One pins three versions. After the stop, the head and every pin are exported from each replica's own disk.
- After the stop, one runs `volary audit` with every trainer's signed acknowledgements.

| Event in `history.jsonl` | Fields |
|---|---|
| `fault` | `kind`, `target` (the node), `number` (shared by the nodes of one fault) |
| `fault_end` | The same, `evidence`, `recovery_seconds`, `error` |
| `model` | `reader`, `version`, `model_hash` of a trainer's parameters after a submit, or of a replica's snapshot |
| `first_load` | `reader`, `version` |
| `pin` | `version` |
| `recomputation` | `version`, `hash` |
| `export` | `replica`, `version`, and `model_hash` or `error` |
| `audit` | `findings` |

A dishonest trainer's `submit` events have `fault`, and `is_invalid` if the store must refuse them.

In `report.json`, `fault_errors` is empty in a passing run, and `faults` has one entry per fault:

| Key | Meaning |
|---|---|
| `kind`, `nodes`, `start_seconds`, `end_seconds`, `evidence` | A replica's fault ends when it is `ready` again |
| `recovery_seconds` | From the restart or repair until the replica is `ready` |
| `is_single` | It affected one replica or aggregator, and no fault affected another at the same time |
| `max_commit_gap_seconds` | The longest gap that overlaps it, while a majority and K honest trainers were up |
| `added_commit_gap_seconds` | The same, less the run's median gap |
| `acknowledgement_p99_seconds` | Of the updates submitted in its first 5 s, at banks that had no fault of their own |

## Results of the fault runs

Measured on virtual machines with AMD EPYC cores, which vary by up to a factor of 2 in speed. The first three sections
precede release 0.6.0.

### One machine

Each run had 8 cores. [Fault injection](../docs/faults.md) describes the scenarios and defines the figures.

```sh
python -m benchmarks.faults.seeds DIR --scheduled-seeds 0 1 --long-seeds 21 22 --random-seeds $(seq 20)
```

24 runs with 23 seeds injected 972 faults with an observed effect, 616 of them at replicas. They merged 52 updates/s or
more, outages included. There was no violation among 369,815 acknowledged updates and 12,435 recomputed versions. The
longest commit gap with a majority up was 5.3 s.

85 faults affected a single replica or aggregator. The table has the worst value of each group. Over the single replica
faults, the median acknowledgement p99 was 1.3 s.

| Single fault | Count | Added commit gap | Acknowledgement p99 | Recovery of the replica |
|---|---|---|---|---|
| Kill, also mid-step | 21 | 2.0 s | 9.3 s† | 3.0 s |
| Pause, also mid-step | 16 | 1.6 s | 3.7 s | 0.7 s |
| Clock skew, with its two restarts | 2 | 4.4 s | 5.1 s | 2.4 s |
| Partitions and blocked connections | 20 | 2.6 s | 3.9 s | 6.6 s |
| Dropped connections, lost acknowledgements | 6 | 1.3 s | 3.5 s | 1.2 s |
| Wiped, old or rolled-back disk | 8 | 1.8 s | 2.0 s | 13.3 s |
| Corrupted blobs, full disk | 8 | 1.7 s | 1.5 s | 1.9 s |
| Wrong or stalled proposal | 4 | 0.2 s | 0.2 s | |

† The 5 s window of that fault reached into a loss of the majority. The next highest is 5.6 s.

On 2 cores (`taskset -c 0,1`), `scenarios/faults.toml` passes at 30 updates/s, and a single fault adds at most 4.8 s.

### Exactly K slow trainers

The trainers have 15-minute work periods and 50M parameters, and six of them share 2 Mbit/s.

| Command | Update size | Longest commit gap |
|---|---|---|
| `volary testbed run scenarios/slow_trainers.toml`: replica faults, and a crash of all 12 trainers | 0.36 MB | 23 s |
| `python -m benchmarks.sdk_slow_bank starve --version-count 3`: no faults | The largest, about 1 MB | 42 s |
| The same, with relays changed to withhold everything | The same | 48 s |

### Separate machines

5 replicas on 2-core machines and a load generator on a sixth, with 80 ms round trips between all of them: 240 trainer
identities with Pareto-distributed periods, 1M parameters, 48 updates/s, a version every 2.2 s. Power loss drops
unsynced writes. The commands are `prepare --identity-count 240 --is-audited`, `generate --rate 50 --duration 450`,
`audit` and `report` of `python -m benchmarks.store_load`. 21,441 updates were acknowledged, with no violation.

| Fault | Count | Longest commit gap | Acknowledgement p99 |
|---|---|---|---|
| Power loss at one replica, each in turn | 5 | 4.2 s | 2.5 s |
| One replica isolated for 10 s, each in turn | 5 | 3.5 s | 4.1 s |
| Two replicas cut off from three, both ways and one way | 2 | 4.3 s | 4.5 s |
| Power loss at all five, restarted after 3 s | 2 | 10.8 s | 10.7 s |
| The same, and two disks wiped | 1 | 12.7 s | 11.6 s |

The fault runs at 40 updates/s or more use at most 1M parameters; they have not been repeated with 50M.

### Soak

`python -m benchmarks.faults.soak DIR` runs for 30 minutes, with a trainer fault or abandoned uploads every 2 s. This run
was reduced to 3 replicas and 24 trainers, which merged 16 updates/s. Each figure is the largest over the replicas.

| Resource | Minutes 5 to 10 | 15 to 20 | 25 to 30 |
|---|---|---|---|
| Replica process, memory | 133 MB | 154 MB | 155 MB |
| Replica process, descriptors | 191 | 181 | 201 |
| etcd, memory | 70 MB | 71 MB | 72 MB |
| Payloads, deltas and snapshots | 40 MB | 41 MB | 41 MB |

The run had 862 faults and no violation.

### Power loss at 50M parameters

`full_size_faults.toml` ran once at commit fdd9a1e, on ten 8-core machines with no added delay. A power loss dropped the
unsynced writes of a replica, and of 5 of the 13 trainers on the affected machine; the other 8 were only killed.

| Time | Power loss | Commit gap |
|---|---|---|
| 540 s | One replica, and 13 of the 60 trainers | 14.5 s, against about 10 s without faults |
| 610 to 613 s | All five replicas. Three restarted by 633 s, and ran alone for a minute | 52.6 s, of which 27.9 s with a majority up |

The run had 1,980 acknowledgements, 82 versions and 3 rollbacks. At 2.4 updates/s, only one acknowledged update was pending when
all replicas lost power, so this is weaker evidence about fsync than the runs at 1M.

**The run first failed** with one `update_skipped`: version 27 held an update whose submit was recorded 58 ms after the
acknowledgement of one in version 28. The replicas' logs showed that the two trainers' clocks were 283 ms apart, so the true order was
the reverse. A tolerance would also hide real skips. The report instead estimates each machine's offset from its first reads of
the versions, which gave 281 ms. The same record then has no violation.

### Runs of releases 0.6.0 and 0.7.0

Promises 1, 2, 3 and 5 held in these runs of release 0.6.0. The gap counts only time with a majority up.

| Scenario | Parameters | Machines | Faults at nodes | Acknowledged updates | Longest commit gap |
|---|---|---|---|---|---|
| `faults.toml` | 100k | 1 | 93 | 41,232 | 10.2 s |
| `random_faults.toml`, seeds 9101 and 9102 | 100k | 1 | 73 | 16,305 | 13.8 s |
| `full_size_faults.toml`, with [power loss at all replicas](#power-loss-at-50m-parameters) | 50M | 10 | 64 | 1,980 | 27.9 s |

Release 0.7.0 kept them on one machine in `full_size_faults.toml`, at 50M parameters but cut to 20 trainers: 45 faults, 690 acknowledged updates and
a longest gap of 17.2 s. That run still exited with 1, since two replicas with corrupt blobs were `ready` only 77 s after the fault's end, and
the test bed allows 60 s. They [served meanwhile](bugs/repair-outlasts-the-recovery-timeout.md). At 20M parameters, the scenario passes.

### Runs during the work on release 0.8.0

Promises 1, 2, 3 and 5 held in one run of each scenario, on one machine. The gap counts only time with a majority up.

| Scenario | Merged updates | Longest commit gap |
|---|---|---|
| `faults.toml` | 42,210 | 9.2 s |
| `storage_faults.toml` | 2,034 | 6.4 s |

Rolling upgrades of 3 replicas from 0.7.0 (`python -m benchmarks.upgrade`) lost no data, and their longest commit gap was 11.8 s. In two runs on `payments`
(seeds 0 and 9453), AUPRC fell by at most 0.8 and 1.4 points, once the trainers were upgraded and anchored.

## The scenarios

| Scenario | Content | Needs |
|---|---|---|
| `faults.toml` | 5 replicas, 64 trainers with periods of 0.3 to 30 s, every kind of fault that `overload.toml` lacks | 9 minutes; 8 cores for the full rate, 2 to pass |
| `random_faults.toml` | The same load, with overlapping random faults | 3.5 minutes, 8 cores |
| `overload.toml` | 5 replicas, 30 trainers, K = 24: misuse by 3 trainers, slow replicas and a CPU shortage | 5 minutes, 8 cores |
| `long_faults.toml` | 3 replicas, 1M parameters, random faults of up to a minute that outlast the retention | 7.5 minutes, 8 cores |
| `slow_trainers.toml` | Exactly K trainers with 15-minute periods, 50M parameters, a 2 Mbit/s bank | 8 minutes, 20 GB of memory |
| `dropped_peer_connections.toml` | Every replica's connections are dropped, also with one replica down | 4 minutes |
| `returning_banks.toml` | Two 2 Mbit/s banks return from a 200 s partition, one with an old disk | 11 minutes |
| `returning_banks_congested.toml` | The same at a tenth of the rates | 11 minutes |
| `combined_faults.toml` | Rollbacks with lost disks and corrupt blobs | 5 minutes |
| `full_size_faults.toml` | The same at 50M parameters | 14 minutes, separate machines |
| `withholding_relays.toml` | All relays of a needed bank withhold, and its trainers then restart | 9 minutes, 20 GB of memory |
| `soak.toml` | Trainer churn and abandoned uploads | 31 minutes, 8 cores |
