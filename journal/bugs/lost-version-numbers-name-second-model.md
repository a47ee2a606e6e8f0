# After a recovery, lost version numbers named a second model

**Found by** an independent tester of the recovery tools (a model).

**Symptom.** After a restore and `store recover`, `export --version 25` wrote other parameters than before the restore.

**Cause.** The chain needs consecutive numbers, so a recovery commits the lost ones as empty versions. Only the head poll
hid them.

**Fix.** The ledger records the lost range of each epoch. Snapshots, pins, rollbacks and evaluation refuse its numbers.
A download applies their deltas without counting as one of those versions, so no trainer loads one. `store recover` also
presents the head at the admin's last pin or rollback, which no trainer may have seen.
A witness does not tell where the histories diverged, and a restored store may commit before the first witness arrives.
The range therefore starts after the head with which the replica last started or regained its quorum. The ranges have their
own key, because a replica of 0.6.0 would drop a new field of the control key.

A restart between a reused number and the halt erases that head. So a replica's first commit after a start or a lost quorum
also records a *branch point* in the ledger: the version and a random ID. A signed head lists the IDs of the last 64, and clients
of any release return the signed bytes unchanged. The range starts at the first branch point after the last one that the lost head lists.
A head from 0.6.0 lists none, and [only one branch point](old-replica-head-withdrew-pins.md) can count against it: the first, unless a commit has seen a replica of 0.6.0.

After 64 or more branch points in the lost history, the head shares none with the backup. So each point also has a time, which never falls below
that of the previous point, and a head with a full list states the time of its oldest. No unlisted ancestor has a later one, whatever the clocks
did. The range then starts at the first point that has.

| Failed or rejected attempt | Reason |
|---|---|
| Use only times: sign the latest seal time, and withdraw later seals | It missed a slow clock, an amended seal and a head from 0.6.0, and needed a scan of the chain |
| Record only the versions at which the store started | They do not tell a restore from a restart, so surviving versions would be withdrawn |
| Detect restored files by inode and ctime | A reverted volume keeps both |

**What remains.** Each case needs a restored store that commits and restarts before any client presents a lost head, and a head whose
[sampled hashes](halt-withdrew-common-versions.md) omit the reused number.

- The lost history has 64 or more branch points, and the restored store's clock is behind the time of the oldest that the head lists. A bounded head
  cannot do without the clock: the backup may end at any dropped point, and only random bits tell that one from the restored store's own.
- The restored store itself records over 64 branch points, and so drops its first. A longer list only moves that limit, and an unbounded one would
  stop the commits at etcd's request size.
- The reused numbers were committed by 0.6.0, which records no branch point, or [only 0.6.0 signed the lost heads](old-replica-head-withdrew-pins.md).

Withdrawing every version that might be reused is no remedy. In these cases that is any version since the oldest known restart, and a recovery
that withdraws the backup's versions and pins defeats the restore.

**Cost.** Two new ledger keys. A signed head is up to 290 bytes longer. A version that the restored store recomputed identically is
withdrawn too. Recoveries by 0.6.0 have no recorded range.

**Tests.** `test_lost_numbers_name_no_model`, `test_number_reused_before_a_restart_and_the_halt_names_no_model`,
`test_download_passes_through_lost_numbers_without_being_at_one` and
`test_pinned_version_that_no_other_client_has_seen_is_lost_too` in `tests/operations/test_recovery.py`; `tests/operations/test_branch_points.py`,
whose expected failures show each remaining case.
