# Start gate and supervision of etcd

## Problem

Raft assumes that a member never forgets what it acknowledged. Take a write that is on A and B while C is down. If A
fails and B returns with an old or empty disk, B and C elect a leader without the write. In a prototype, plain
etcd lost it in 12 of 12 trials, and in 19 of 24 when all three members were started together.
`test_without_the_gate_an_old_disk_loses_an_acknowledged_write` reproduces the loss, and the test after it runs the
same schedule with the gate.

The rule chosen: an etcd member ID votes only with a log that holds all that this ID acknowledged. Any other directory
returns under a new ID, as a learner. The decisions are pure functions in `store/supervisor/decisions.py`.

## Recognizing an old directory

| Option | Result |
|---|---|
| Leave it to etcd | It panics (`tocommit`) only while the same leader is up. That is the case in which nothing is lost anyway. Kept as a second signal |
| Treat every restart as suspect | Not built: no majority would be trusted after a power loss |
| Token file whose inode and ctime are recorded in a marker | Chosen. Detects `cp -a`, `tar`, renaming a backup and overwriting in place. `chown -R` is a false positive |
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
| All members answer that they have no log | Safe, but a member that is 100 ms late sees logs and has to rejoin |
| That, plus a nonce per `init` which the founders record | Chosen. A late founder finds its nonce; a second `init` has another |

The cost is that the first start needs every replica.

## Cold start

Instead of electing a coordinator, each member applies one rule: a member with the newest reported log starts, and at
most (majority - 1) others do. Any election then needs the vote of a newest log. A test enumerates all positions for 3
and 5 members. Running members without a quorum count too, so the log reader is incremental and follows a live log.

Two timeouts keep "a majority is enough": 3 s for members that do not answer, and 15 s in all, for a newest member that
answers but cannot run etcd. An undetected rollback outside these waits is left to the clients' witnesses.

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

## The supervisor's behaviour in each event

This section describes release 0.6.0. The entries in `bugs/` record what later changed.

### First start

Run `volary store init store.toml` once at each founding replica, then `volary store run store.toml`. The first start
waits until **every** replica answers that it has no data, and a majority is initialized. Later starts need only a
majority.

Repeating `init` on a replica of an existing store is harmless: it leaves data as it is, and an empty replica still
joins the existing store. Do not run it at every start, though. If all disks were lost, it would create a new store.

### Crash

The service manager restarts the replica, and the replica restarts its etcd member: after an exit, after 15
unanswered status requests in a row, and after 8 s without a commit while a majority runs.
The kernel kills etcd when its replica dies.

If the failed replica led etcd, requests fail with the transient reason `unavailable` until the others have elected a
leader. The election timeout is 1 to 2 s. Clients retry by themselves.

### Power loss

Start the replicas in any order. Each one compares the position of its etcd log with those of the others, and waits up
to 3 s for the ones that do not answer. Members with an older log start only in a number that cannot elect a leader
without the newest. If the member with the newest log does not come up, the rest start after 15 s.

### Wiped disk

Restore the configuration, credentials and genesis directory, and start the replica with an empty `data_directory`.

1. The replica waits until the others have a majority without it.
2. It has its old etcd member removed, joins as a learner, and is promoted when it has caught up.
3. It fetches the chain and the payloads of pending updates. Until then its state is `starting`.
4. It serves clients while it fetches the snapshots and the payloads for audits. Until then its state is `repairing`.

Touch another replica's disk only when all are `ready`. `volary status`, `volary audit` and the metrics
`volary_under_replicated_versions` and `volary_unrecoverable_versions` report the versions that some or all replicas
lack. A pinned version that is unrecoverable keeps every replica `repairing` until you unpin it.

The procedure continues after an interruption at any step. Two replicas of five may run it at once. From the removal to
the promotion, a store of 3 depends on both other replicas.

If none of the replicas in the genesis roster still runs, list current ones in `seed_urls`.

### Old or damaged disk

A replica recovers as from a wiped disk in the cases below. It moves etcd's old files to `etcd/retired/`, and to
`etcd/previous/` once it votes again. Only the next replacement deletes them.

| Cause | Detected by |
|---|---|
| `etcd/` was copied, restored or moved to another file system | The inode and ctime of a token file in `etcd/member/` |
| The log is corrupt, truncated or zeroed | Its checksums, and the commit index that the replica records every 5 s |
| Block-level or VM rollback, while the leader stayed up | etcd's `tocommit` panic |
| etcd's database is unreadable | Three exits in a row with no external cause, such as a full disk |

`chown -R`, `chmod -R` and hard-link backups of a stopped replica also change the token's ctime. Apply them to one
replica at a time.

A corrupt blob is detected by its hash and fetched from another replica.

Not detected locally:

- A block-level rollback while every other copy of a write is unreachable. That exceeds a minority, and clients
  halt the store. Run `volary etcd distrust` after reverting a VM snapshot.
- A flipped bit inside a value in etcd's database file, which has no checksums for values. Use a file system with
  checksums.

### Maintenance and membership

etcd needs no manual maintenance. Its history is compacted every 10 s, and its database is defragmented when more than
half of it, and at least 64 MiB, is free. A `NOSPACE` alarm is disarmed automatically. Allow 1 GiB for `etcd/`: most
of it is log segments of 64 MB.

etcd's membership follows the roster. A revoked replica's member is removed after 5 s, or before its successor is
promoted, once a majority of the remaining replicas confirms that their roster does not list it. The new replica joins
as a learner. Wait until it is `ready` before the next change. The store removes a `ready` replica only while a
majority of the others is `ready`.
Keep the old replica's disk until its successor is `ready`.
