# Start gate and supervision of etcd

## Problem

Raft assumes that a member never forgets what it acknowledged. Take a write that is on A and B while C is down. If A
fails and B returns with an old or empty disk, B and C elect a leader without the write. In a prototype, plain
etcd lost it in 12 of 12 trials, and in 19 of 24 when all three members were started together.
`test_without_the_gate_an_old_disk_loses_an_acknowledged_write` reproduces the loss, and the test after it runs the
same schedule with the gate.

The rule: **a replica catches up before it votes, and no timeout overrides that.** The decisions are pure functions in
`store/supervisor/gate.py`. A directory that is known to be copied or damaged returns under a new ID, as a learner.

## The gate

Up to 0.7.0 the gate tried to *recognize* an old directory, waited 10 to 15 s for silent replicas, and then started anyway.
A reverted volume cannot be recognized, so each round of testing found another schedule that lost a write (a paused
replica, a cut link, a waiting holder, a downgrade; see `bugs/reverted-*`), and each fix added a timer or a comparison of
logs. With real processes, a revert beside a holder that stayed down for 45 s lost an acknowledged update with 3 and with 5
replicas.

Now every start counts as a possible revert. A member is fenced at each start and 30 s after its last barrier. It is
admitted if:

1. The others commit a barrier without it, as in Viewstamped Replication's recovery.
2. Or every replica in its saved member list answers, and those in their lists, as in Galera's `pc.recovery`. A member
   without the newest log then reaches only the newest logs, until it has committed a barrier.

Nothing weaker works. A write is on a majority q, and up to f = n - q holders may be reverted. With a replicas absent and k
fenced, an intact holder is certain to answer only if a + min(k, f) < q. For n = 3 or 5, that means that nobody is absent,
or that q unfenced replicas answer.

A [restart within one boot](bugs/running-majority-waits.md#a-restart-within-one-boot) later became a third case.

**Silent members.** Case 2 would wait for a replica that has been down for days. So the leader removes a member whose
supervisor has not answered for 10 s, if etcd's quorum remains a majority of the roster: 3 voters become 2, and 5 become 4.
Every commit is still on a majority of the roster, except while a second replica of 5 replaces its ID. Blobs and signatures count the
roster, and not etcd's members, so a confirmation always needs a majority of the roster. A learner is
promoted only after a majority has saved its ID, so that some intact list always leads to it.

| Option | Result |
|---|---|
| No removal | A reboot beside a dead replica of 3 waits forever |
| Remove a member whose etcd is stopped | Needless: one that answers blocks no cold start, and a full disk would cost it its log |
| Remove two of five | etcd's quorum would be 2, and no longer a majority of the roster |
| Keep etcd's members, and exclude replicas at the proxies by a two-phase list | Designed, not built. It could exclude two of five, needs no rejoin, and survives "one of 3 is absent and another loses its disk". It needs a second agreement protocol that also works without a quorum |

The removal has a price with 3 replicas: while one is removed, the loss of another's disk needs a restore, even after the
first returns. That is two failures of three. Five replicas have no such case within their tolerance.

**The fence is in the proxy.** The supervisor sends it the admitted certificates and a deadline on `CLOCK_BOOTTIME`. The proxy
compares the clock before every write, so a paused supervisor or a paused process group cannot extend it. A fenced etcd keeps
running, and the gate is evaluated again until the member commits. Restarting it would be simpler, but would abort a long
defragmentation or snapshot.

- **A stall no longer restarts etcd** while the quorum needs it. The restart would fence the member, and with two of five
  down the store would then wait for good. The proxy closes its connections instead, which was the purpose of the restart.
- **Loopback.** Go uses no proxy for a loopback address, so on one machine neither the fence nor a revocation applied to etcd's
  outgoing connections. etcd now stores `0.x.y.z` for `127.x.y.z`, and the proxy translates it back. A host name as the alias
  fails, since a joining etcd resolves every member's URL. Two tests had passed only through that hole.
- **A learner's log is ignored** until it requests its promotion. It can be ahead of every voter after a power loss, and
  cannot be elected, so the voters would wait for it forever.
- **A log that etcd cannot open is ignored** after three exits with no external cause. It is one of the faulty minority, and the others
  would otherwise wait for it forever. A full disk is no such case: the store waits, and names that replica.
- **A sole voter does not wait for its learner.** The first version did, and a store of one replica could then not revoke a second one
  that never ran. An existing test found this only under load, when the list was saved before the restart.
- **A founder that was never started** passes the gate too. Its disk may have been reverted to just after `init`.
- **Clones.** Before it answers the gate, a peer calls the requester's URL and compares a random ID of the process.

**Upgrade.** A replica of 0.7.0 reports no list, which counts as a list of the whole roster. By transitivity every cold start then
waits for all replicas, with no code for the mixed state. **Wrong guess:** that the loopback URLs could be migrated once all
*members* were upgraded. An old replica that had been removed as silent then could not rejoin. The migration waits for the whole
roster. A run under load upgraded 3 replicas from 0.7.0 with wipes of old and new replicas, a power loss and 13 s absences in
between: in two runs each step was ready within 5.0 s, and all 764 acknowledged updates were merged.

### The model

`tests/support/gate_model.py` runs seeded schedules of partitions, restarts, reverts, wipes, removals and rejoins. It calls the
production functions for every decision, and checks after each step that no quorum can elect an outdated log. It abstracts Raft to
atomic rounds, and has no terms, uncommitted entries or roster changes. Simulated, 120 steps per schedule:

| Rule | 3 replicas | 5 replicas |
|---|---|---|
| As built | 0 of 6,000 lose an entry | 0 of 15,000 |
| A timeout ends the wait | 502 of 3,000 | |
| An outdated log reaches every peer | 439 of 3,000 | |
| Promotion without saved lists | 5 of 3,000 | 0 of 3,000 |
| Only the own list, without the closure | 2 of 3,000 | 0 of 6,000 |

The last two rows show the limit of random schedules: at 5 replicas they miss faults that need a long sequence.

### Recovery times

Real processes on one machine, seconds from the start of the process until `ready`, one run each:

| Failure | 3 replicas | 5 replicas |
|---|---|---|
| Power loss at all | 9.1 | 6.2 |
| One is absent, another reboots | 2.2 | 2.1 |
| One is absent, another is reverted | 3.4 | 2.0 |
| One is absent, power loss at the rest | 3.3 | 2.4 |
| The absent one returns | 2.0 | 2.2 |

The revert beside a stopped holder now serves nothing for the 45 s, and keeps the update.

### Availability in the fault scenarios

Real processes on one shared machine, 5 replicas, one run each. "Light" has 16 trainers at periods of 2 to 30 s. On 2 cores the replicas
alone saturate the CPU, and a restart takes 10 to 20 s. Promises 1, 2, 3 and 5 held in every run below.

| Scenario | Cores | Removals | Longest gap | Test bed's limits |
|---|---|---|---|---|
| `combined_faults.toml` | 4 | 1 | 9.9 s | Met |
| `combined_faults.toml` | 2 | 3 | 24.6 s | A replica with corrupt blobs was `repairing` for over 60 s, and the last fault did not finish |
| `combined_faults.toml`, light | 2 | 4 | 42.2 s | A reverted replica was not ready within 60 s |
| `faults.toml`, light | 2 | At least 2 | 19.6 s | The replica with corrupt blobs was not `ready` within 60 s, twice |
| `random_faults.toml`, light, seed 9201 | 2 | 0 | 8.1 s | Met |
| `random_faults.toml`, seed 9202 | 4 | 0 | 15.9 s | Met |

No removal stopped the store. It costs the removed replica a rejoin: after the partition of 25 s it was ready in 18.1 s, and the other
partitioned replica in 9.3 s. The gap of 42.2 s is the price of the gate itself: a slow restart overlapped a partition of two others, so the
third waited for its end, where 0.7.0 would have started after 15 s. That run also showed a needless restart of a member just after the
quorum returned, which is fixed. `faults.toml` at its full load on 2 cores missed several recovery limits, and was stopped early. The fault
`unreachable_payload` started four of five replicas, which is exactly the schedule that loses a write. Its holder now takes part in the cold
start without its payloads.

### Independent check

By a tester (a model) who had not written the gate. Real processes on a shared machine, one run each. Promises 1, 2, 3 and 5 held in all.

| Run | Cores | Acknowledged | Longest gap | Test bed's limits |
|---|---|---|---|---|
| `faults.toml`, before both fixes below | 4, shared with two other clusters | About 6,300 | 42.1 s | Two wiped replicas not `ready` in 60 s; a relay's fault had no effect |
| `faults.toml`, with the faster scrub | 4 | 11,928 | 19.8 s | Two wiped replicas not `ready` in 60 s |
| `faults.toml`, with both fixes | 4, of which the host took 30% | 7,051 | 34.4 s | One wiped replica not `ready` in 60 s, the other in 55 s |
| `combined_faults.toml`, with both fixes | 4 | 3,020 | 17.7 s | Met |
| Random faults, 3 replicas, work periods of 30 to 300 s, so nearly all updates are partial | 2 | 347 | 9.0 s | Met |

The 60 s of those wiped replicas contain the scenario's kill, partition and full disk at the other three. A single wipe took 22 to 28 s.

Scripted schedules ran under load at 3 and 5 replicas, with every answer recorded and every version recomputed: a revert beside a stopped holder, before and
after a removal; power loss at several points of a rejoin, of a removal and of a revocation; commits with a bare majority. None lost an update, and commits
resumed within 16 s of the last required replica's start. With two of five down, a pause of 35 s at a third stopped the store until the one that was not removed
returned, even with four replicas running. With one of three removed, the store recovered from that pause in 5 s.

- **Scrub.** After a corrupt blob, readiness waited for two passes with a pause of 5 ms per blob, which is minutes for 8,000 small payloads. That pause
  now applies only to routine passes, and blobs are read in batches. The replica was `ready` in 10 and 16 s.
- **Repair.** A repair whose batches failed in an outage fetched all remaining blobs singly. It now returns to batches. This was found by reading the code
  after the second run. The third ran at half the speed, so it does not show the gain.
- **Promise 5 in the test bed.** A waiting replica counts as down. Taking that from the replica's own status would let a faulty gate excuse itself, so
  `checking/availability.py` derives it from the injected faults.
- **`unreachable_payload`** waited for any client to report a merge, which a late report of an earlier version satisfied. It now needs a new version.

### Limits

- A revert **with memory** passes no gate. It is harmless once the outdated replicas are fenced, and loses a write within
  their 30 s. A shorter timeout narrows that window, but fences more replicas in ordinary partitions. A hypervisor that freezes
  `CLOCK_BOOTTIME` during a pause extends it. A clone with memory is not refused either.
- A majority is reverted, or every voter of an earlier, smaller roster. For a sole founder, the later replicas no longer follow it: a
  barrier of a cluster that is smaller than a majority removes nobody.
- Founders that have all lost their disks and their founding records equal a first start. One remaining record now prevents it.

### What was deleted, and what was not

Deleted: four timers, the comparison of logs with its loss reports, the delay of downgraded peers and the proxy's snapshot filter.
The readers of etcd's files stay:

- The gate needs the last term and index of a member without a quorum, and etcd serves no client request before it has one.
- A backup of a stopped replica reads the database file.
- The offline check of that file against the recorded hash and the WAL is the only one that works without a third opinion. With a
  removed voter there is none: the returning replica may copy the damaged member's snapshot.

## Recognizing an old directory

| Option | Result |
|---|---|
| Leave it to etcd | It panics (`tocommit`) only while the same leader is up. That is the case in which nothing is lost anyway. Kept as a second signal |
| Treat every restart as suspect | First rejected, since no majority would be trusted after a power loss. That was wrong: all replicas together are. The token remains, so that a *majority* restored from files does not serve |
| Token file whose inode and ctime are recorded in a marker | Chosen. Detects `cp -a`, `tar`, renaming a backup and overwriting in place. `chown -R` was a false positive, and at a majority it stopped the store |
| The token's creation time instead of its ctime | Chosen where `statx` returns one. The inode alone is not enough, since ext4 reuses it at once |
| Also record the log's commit index | Added. etcd takes a zeroed length field for the end of the log, and a restore of `wal/` alone leaves the token valid |

The commit index comes from the log file, after an `fdatasync`. The index in etcd's status can be ahead of the disk, so
it could have made all members suspect after a power loss.

The token is not written with `write_file_atomically`, whose rename changes the ctime after the file's fsync.

A checkpoint first compares the marker on disk with the one in memory. Otherwise it would trust a backup that was
restored under a running replica.

## Creating a cluster

`--initial-cluster-state=new` derives member IDs from URLs, so a wiped member that is initialized again votes under its
old ID.

| Option | Result |
|---|---|
| `init` permits `new` | Loses the write in the schedule above |
| A majority of initialized members | Loses it if C has never started and B is wiped and initialized again |
| All members answer that they have no log (they must now all be initialized) | Safe, but a member that is 100 ms late sees logs and has to rejoin |
| That, plus a nonce per `init` which the founders record | Chosen. A late founder finds its nonce; a second `init` has another |

The cost is that the first start needs every replica.

## Reading the log's position

Running members without a quorum report their position too, so the log reader is incremental and follows a live log.

The reader is Python with `google-crc32c`, and reads only the last segment that has an entry: 0.41 s for 52 MB and
88,000 entries, near the worst case of 64 MB. It matched etcd's own term and index, also across a segment boundary.

## Rejoin

The joining member requests each step (remove ID, add learner, promote ID) from a serving peer. A single "rejoin me"
request would be simpler, but a delayed duplicate would remove the healthy successor. The directory is moved aside only
after the removal has committed, so a false suspicion cannot destroy the last copy.

- `--strict-reconfig-check` is off. It refuses a learner while another member is down, and its 5 s health interval was
  most of the 3.3 to 4.0 s per rejoin in a prototype. Without it: 0.52 to 0.67 s, and 2.4 to 3.0 s at 80 ms round
  trips (8 x 2 rejoins each, small log).
- A rejoin that needs a snapshot took 7.5 s (88,000 keys). The probable cause is that the member's own "publish" entry
  arrives inside the snapshot, so that etcd repeats it after its 7 s request timeout. Not worked around.
- etcd admits one learner. A learner whose replica is down is evicted after 5 s, or it would block all other rejoins.
- Every membership change is followed by two barriers, so that followers have it as committed on disk.

## Exits

Listing the messages of every kind of corruption is not feasible, so the list is of external causes (full disk,
occupied port, signal). Three other exits in a row lead to a rejoin, if a quorum exists. Rejoining after any repeated
exit would turn a full disk into a removed member. On a full 400 MB tmpfs, etcd exited, and was a voter again with its
directory 2.1 s after space was freed.

## Membership follows the roster

A leader with an old roster would remove a new replica. A delay alone makes that unlikely; it is also required that a
majority of the remaining voters serves and that none of their rosters lists the member. The same count keeps the quorum.

**Wrong guess:** that the order of removal and promotion does not matter. With revoke and add inside the 5 s delay, the
successor became a fourth voter beside the dead one. One more failure then stopped a store that had 2 of its 3 replicas
up. The promoting peer now removes unlisted voters first.

## Lost majority

These commands were replaced by `volary store restore`, which creates a new cluster.

**Failure:** the first version passed `--force-new-cluster` and lost the last acknowledged write in its first test. etcd
drops the entries above the commit index in its log, and writes that index lazily. `volary etcd trust` now appends a
record that commits the whole log.

**Failure:** the newest log can be a learner's. `--force-new-cluster` removes the voters without promoting it, writes
those entries, and panics with "removed all voters" at every later start. The procedure had by then told the operator to
delete the other logs.

| Option | Result |
|---|---|
| Refuse a learner | Needs the membership from etcd's snapshots, and the learner may hold the only copy |
| Export the keys into a new cluster | Not built: the ledger stores revisions as cuts, and an import renumbers them |
| Append a promotion entry to the log first | Chosen. For a voter, etcd rejects the entry and continues |

etcd's changelog has three more faults of this flag since 3.5.22, so the command no longer relies on it working. It runs
on a copy, which must commit a write as the only member, also after a restart. The other replicas are distrusted instead
of deleted, and every rejoin moves the old files aside. An interrupted rejoin must not overwrite those with its own
partial log, hence the two names `retired/` and `previous/`.

Starting automatically from the newest suspect log was rejected: it can fork the chain.

## Results

`python -m benchmarks.metadata faults` writes at every member during random faults: kill, pause, wipe, wipe and `init`,
old disk, corrupt log, and SIGKILL of all members. A third of the recoveries is interrupted by another kill.

| etcd | Members | Round trip | Seed | Faults | Acknowledged writes | Lost | Longest gap (s) |
|---|---|---|---|---|---|---|---|
| 3.4.23 | 3 | 0 | 1 | 100 | 16,270 | 0 | 2.9 |
| 3.4.23 | 5 | 0 | 2 | 100 | 25,955 | 0 | 1.9 |
| 3.5.16 | 3 | 0 | 3 | 100 | 17,201 | 0 | 2.7 |
| 3.5.30 | 5 | 0 | 4 | 100 | 28,220 | 0 | 2.1 |
| 3.4.23 | 5 | 80 ms | 5 | 60 | 3,974 | 0 | 3.1 |

No 3.6 binary was available. Its gateway settings were checked in its source, and the one
renamed flag in third-party lists of its flags.

SIGKILL keeps the page cache, so these runs do not test fsync. Torn records are tested on synthetic logs.

## Maintenance

etcd's history is compacted every 10 s, and its database is defragmented when more than half of it, and at least 64 MiB, is
free. A `NOSPACE` alarm is disarmed automatically. `etcd/` needs up to 1 GiB, mostly for log segments of 64 MB. A replaced
directory stays in `etcd/retired/`, and in `etcd/previous/` once its successor votes.

## Faults that no replica can detect
| Fault | The replicas that run have the same state as after | Result |
|---|---|---|
| A revert with memory beside a briefly isolated member | A crash of the write's other holder, before the write. The model compares both states | They must commit in that case, so they commit in this one. Fencing at every lost leader would close it, but then each leader's crash would stop the store |
| A sole founder's revert to before the store grew | Its restart at the time of the snapshot | Only a later replica can tell it. The founder used to serve until that heartbeat arrived, and now listens for 4 s first |
| `store init` at all wiped founders | The first start | Likewise, for 2.5 s |

A clone with memory is detectable. It had the same instance ID as the original, so the peers' check at the URL passed for both. Each running member now draws a new ID every 5 s,
and asks its peers to find it at its URL. It stops its etcd if two of them find another, so one lying peer cannot stop it. That leaves up to 5 s with two processes, and longer while fewer than two peers answer.
