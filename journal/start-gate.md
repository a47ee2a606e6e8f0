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

No 3.6 binary was available from Debian or conda-forge. Its gateway settings were checked in its source, and the one
renamed flag in third-party lists of its flags.

SIGKILL keeps the page cache, so these runs do not test fsync. Torn records are tested on synthetic logs.
