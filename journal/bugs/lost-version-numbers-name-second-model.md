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

A restart between a reused number and the halt erases that head. A signed head therefore also carries the latest seal
time of the last 64 versions, and the range extends back over every version that was sealed later. Taking the latest time
keeps an ancestor from a fast clock out of the range. Clients of any release return the signed bytes unchanged.

**Cost.** One new ledger key. A version that the restored store recomputed identically is withdrawn too. A signed head is
23 bytes longer. After such a restart, the range still starts too late if 0.6.0 signed the witness, or if the restored
store's clock is behind the lost seals. Recoveries by 0.6.0 have no recorded range.

**Tests.** `test_lost_numbers_name_no_model`, `test_number_reused_before_a_restart_and_the_halt_names_no_model`,
`test_download_passes_through_lost_numbers_without_being_at_one` and
`test_pinned_version_that_no_other_client_has_seen_is_lost_too` in `tests/operations/test_recovery.py`.
