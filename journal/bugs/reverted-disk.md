# A reverted disk lost acknowledged updates, and the intact replica kept a second chain

**Outcome.** The [start gate](../start-gate.md) now waits for the holder without a timeout, and promise 5 counts the waiting replicas as down. The comparison of logs is deleted. The rest of this entry describes the earlier state.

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

The same holds if C runs all the time behind a partition. In both runs C is cut off while A and B serve, A stops, B later fails for good,
and the partition ends as A starts. In the second, A's disk was captured at that stop, and A ran once more with B before it was reverted.
C receives nothing during the partition, so its memory is equal in both runs too. The update's trainer is no help, since the 60 s
need only K other trainers. Acknowledging only what all three hold would prevent the loss, but then one failed replica stops all commits.

## Fix

1. **Wait as long as [the 60 s allow](cold-start-misses-commit-bound.md).** A member that could complete a majority waits 10 s more for the replicas that do
   not answer, unless a majority already serves. A single running replica cannot vouch for the start (see below).
2. **Halt on evidence.** Before a returning member starts, it sends the hashes of its last committed entry and its last
   committed write to a serving majority, which looks them up in its log. If the write is missing, the store halts, with
   the member's head as a seen version. The evidence comes from the checksummed log, so a damaged database cannot halt the
   store. A member that keeps running without a quorum for 8 s notes the same entries, and serves again only after a
   comparison. Trainers' witnesses halt the store as before.
3. **Never two chains.** That member then rejoins, and keeps its old files in `etcd/previous/`. If the entries are no longer
   in a peer's log, the [comparison of the ledgers](etcd-database-damage.md) or a Raft snapshot replaces its keys.
4. **No mixed history.** If B returned while A and C had no quorum, B's longer log could win the election. Raft then appended B's entries
   to the new history, and nothing halted. Found in a review of steps 1 to 3 (by a model). Before a start without a serving majority, members
   now compare their entries at the lower of two commit indexes. If those differ, a member starts only with a majority that has its own.

| Rejected option | Reason |
|---|---|
| Wait without a limit | Stopping all replicas in turn and starting two of three would stop the store until the third returns |
| Wait only if the logs end at different entries | Snapshots that were taken while the store was stopped end together |
| Skip the wait beside a running replica C that has every committed entry | A partition may have hidden writes from C |
| Skip it if B was absent from C's last quorum | C was paused, B returned and served with A, and C then vouched for the reverted A |
| Trust that absence for 10 s, the wait of B's own start | A B that was only paused needs no start. In a trial (by a model), C's etcd hung, B resumed and acknowledged an update with A, and A was reverted. The update was lost in 2 of 2 runs, although B returned 9 s after A |
| Skip the wait if any replica has waited and not voted since | An independent tester of the core (a model) paused C between its wait and the election. A and B served, and C later cancelled the wait of the reverted A. Only a majority's wait counts now, since it shares a replica with every later quorum |
| Compare terms | Both histories elected the same term in the tester's run |
| Let the intact replica overrule the majority | The majority may have acknowledged updates too |

**What remains.** If B stays down or unreachable beyond the wait, the update is lost.
That is reported by a halt when B or the update's trainer returns. Until then a version number can be used a
second time. Step 4 needs a start: it does not cover a B whose etcd ran in isolation throughout, and returns while C is down.

**Cost.** A start that completes a majority without the other replicas waits 13 s, or up to 18 s if one of them hangs, instead of 3 s. That includes an
immediate restart beside a running replica. A restart
[searches the log](restart-with-long-wal.md) at the member and at one peer, and a cold start at every member.

**Tests.** `tests/store/test_reverted_disk.py`, whose expected failure is the loss that remains, and
`tests/store/test_reverted_disk_partition.py`.
