# A running majority waits for an absent replica (partly fixed)

**Found by** an independent tester of the core store (a model). After a power loss from which one replica does not return, or a restart just after another's crash, a majority runs and commits nothing. That breaks promise 5.

**Why no rule avoids it after a power loss.** Take replicas A, B and C, and two histories. In the first, all stop, and B and C return intact. In the second, A and B commit a write that C lacks,
all stop, and B returns with a snapshot from just before that write. The disks of B and C are equal in both, and A is silent. A rule that commits in the first history therefore commits in the second,
where it loses an acknowledged write and can give two models one number. Only A, or something outside the reverted volume, can tell them apart. Safety wins, so the store waits and names A.

**The operator's way out.** Start an empty replica at A's URLs. That is the statement that A's disk is lost, and nothing is lost unless B or C was reverted too.

`test_majority_with_intact_disks_commits_after_a_power_loss_from_which_one_replica_does_not_return` is expected to fail.

## A restart within one boot

Memory outside the volume can tell the two histories apart, if it never lags the log.

| Design | Result |
|---|---|
| Record the log's position several times a second | After SIGKILL the record lags the log. A snapshot from within that lag passes, and can lose a write |
| Record it once, after etcd has stopped | Exact, but only for a clean stop |
| Follow the WAL's records in the proxy | Exact, unless the file is replaced under etcd. It also reads the disk for each message |
| **Record the offset of etcd's own descriptor before any of its bytes is used** | Chosen. The proxy and the replica read it from `/proc/PID/fdinfo`, and write it to `/dev/shm` |

The replica needs a slot of its own: a leader sends an entry while it writes it, and can answer its client before the proxy sees another byte.
A random ID of the run, in the record and in the directory, excludes a longer log from an earlier branch.

A member whose log reaches both offsets continues as if it had been paused: until 30 s after its last barrier, it may reach its peers without waiting for an absent one.

**A first design could lose a write.** A stopped member used to be fenced at once, which protected it from a peer that was reverted with its memory. So each report now has the sender's `CLOCK_BOOTTIME`, and the
restarted member admits only the peers whose clock has kept pace with its own, within the round trips and 0.1 s. A peer of 0.8.0 sends no clock, and is not admitted in this way.

**A second one could too,** as a tester (a model) showed: a run with a read-only or another `/dev/shm` left the earlier record valid for a revert to before that run. The record must now be writable,
and the last run's ID is also saved in `store.founded/`. A replica that cannot write there treats each restart as a reboot.

**Costs.** Two or three system calls for each message from etcd, and one more checkpoint at its start.

**Limits.** A hypervisor that advances that clock over a revert defeats the comparison within those 30 s, as it does for a paused member. A stop of over 30 s still waits, since the others are fenced by then.

**Tests.** `tests/store/test_process_restart.py`. The other tests' stops now delete the record, so that they still model reboots.

## A run that leaves no local evidence

A run of 0.8.0 changes neither file. Nor, in effect, does a run with another `/dev/shm`, if its `store.founded/` is another one too, or is reverted with the volume.
After a revert to just before such a run, the earlier record was still valid, and a restart within 30 s lost that run's writes. A developer (a model) found this by reading.
On real processes, with one run of 0.8.0 in between, an acknowledged update was `unknown`. After the fix, both replicas waited for the holder, and it was kept.

**Fix, partial.** Every run asks all its peers for their reports before it starts etcd. A request now says whether its sender has a valid record, and each replica reports when each peer last asked without one.
It keeps those times in its own record, and without a record it reports its own start. A restarted member admits only the peers whose time for it precedes its last barrier.

| Other design | Why not |
|---|---|
| A run that cannot invalidate the record waits 30 s | 0.8.0 does not wait. And with `store.founded/` on the data volume, every start in a new container would wait |
| Resume only if no peer's log is ahead | A follower usually lags by an entry, so most restarts would wait again |
| A file in the directory that stops 0.8.0 | An upgrade could not be undone before rule version 9 begins |
| The serving peer tells a majority before it admits a member | Every start would depend on more peers, and those of 0.8.0 could not take part |

**Still open.** If that run reaches only the other holder, the third replica sees the same messages with and without it, and the reverted replica has the same files.
No rule at those two can tell the histories apart. Undoing the restart rule would close the window, but each crash beside an absent replica would again stop the store. That takes two ordinary faults; the window takes
an unsupported start, a partition, a revert and a crash within 30 s. So the rule stays.

**Costs.** One time per peer in each report. A restarted member does not count a peer that has rebooted since the member stopped.

**Test.** `test_record_is_void_after_a_run_that_left_no_local_evidence`, whose case `cut_off` is expected to fail.
