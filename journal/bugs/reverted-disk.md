# A reverted disk lost acknowledged updates, and the intact replica kept a second chain

**Found by** an independent tester of the disks (a model). The loss had been a stated limit; the second chain was new.

**Symptom.** C was down. A and B acknowledged updates, and stopped. A's volume was reverted, which keeps inodes and ctimes.
A and C elected a leader without the updates. B later joined, kept its own entries, and was `ready` with another chain,
also after `store recover`.

**Cause.** A cold start waited only 3 s for B. Raft never overwrites a follower's committed entries, and both histories
had even used the same term, so B applied the new entries on top of its own.

## The loss cannot always be prevented

Take two runs. In the first, C stops, then A stops, and B fails for good. In the second, C stops, A's disk is captured as
it stops, A restarts and acknowledges an update with B, B fails, and A is reverted. A and C then have the same bytes in
both runs, and hear nothing from B in either. The first run has no disk fault and a majority up, so a version is due
within 60 s. In the second, that version loses the update. No rule at A and C satisfies both promises.

## Fix

1. **Wait as long as [the 60 s allow](cold-start-misses-commit-bound.md).** A member that could complete a majority waits 10 s more for the replicas that do
   not answer. It does not wait if one process has run since it was in a quorum and has every entry that the others know
   to be committed. So a restart beside a running replica is as fast as before.
2. **Halt on evidence.** Before a returning member starts, it sends the hashes of its last committed entry and its last
   committed write to a serving majority, which looks them up in its log. If the write is missing, the store halts, with
   the member's head as a seen version. The evidence comes from the checksummed log, so a damaged database cannot halt the
   store. A member that keeps running without a quorum for 8 s notes the same entries, and serves again only after a
   comparison. Trainers' witnesses halt the store as before.
3. **Never two chains.** That member then rejoins, and keeps its old files in `etcd/previous/`. If the entries are no longer
   in a peer's log, the [comparison of the ledgers](etcd-database-damage.md) or a Raft snapshot replaces its keys.

| Rejected option | Reason |
|---|---|
| Wait without a limit | Stopping all replicas in turn and starting two of three would stop the store until the third returns |
| Wait only if the logs end at different entries | Snapshots that were taken while the store was stopped end together |
| Compare terms | Both histories elected the same term in the tester's run |
| Let the intact replica overrule the majority | The majority may have acknowledged updates too |

**What remains.** If B stays down beyond the wait, or C ran all the time behind a partition, the update is lost. That is
reported by a halt when B or the update's trainer returns. Until then a version number can be used a second time.

**Cost.** After an outage of all replicas, a majority without the rest waits about 15 s instead of 3 s. A restart
[searches the log](restart-with-long-wal.md) at the member and at one peer.

**Tests.** `tests/store/test_reverted_disk.py`. The loss that remains is its expected failure.
