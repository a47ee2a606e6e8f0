# A defragmentation of over 8 s is stopped as a stall

**Outcome.** Neither stalls nor unanswered status requests are counted during a defragmentation, which may now take 10 minutes. The rest of this entry describes the earlier state.

**Found by** an independent tester of the core (a model), who wrote 2 GiB of foreign keys through etcd's client port with the replica's private key.

**Symptom.** The supervisor stopped etcd 9 to 11 s into each of four successive defragmentations, and the store of one replica stayed down.

**Cause.** A defragmentation blocks the barrier that the stall check awaits. Under a `NOSPACE` alarm, each start begins another. Release 0.6.0 has the same check and the same trigger.

**Ordinary use did not reach the loop.**

| Condition | Result with etcd 3.5.30 |
|---|---|
| The alarm | The store writes only nested transactions, which [etcd does not count](../metadata-back-end.md#size). 17 MiB of them raised no alarm at a quota of 4 MiB |
| A large ledger | 1,200 keys of 12 KiB, the limit of a verification report, and 1,200 small keys were defragmented in 0.15 to 0.23 s |
| 64 MiB of free pages, the trigger without an alarm | The whole file stays at 21 MiB under 2,400 writes/s |
| 80 MB of deleted foreign keys, and 1.5 s per fsync | One defragmentation was stopped after 11 s, but the file had shrunk. Both releases also restarted etcd as stalled without any defragmentation. This is one run each, in which the injection of the delay (strace) reported errors |

| Rejected, not built | Reason |
|---|---|
| Suspend the stall check during a defragmentation | A database that is full of live keys would still be defragmented every 2 s. The [refusal of another history's snapshots](second-store-with-higher-term.md) also assumes that a member without a barrier is stopped within 24 s |
| Defragment under an alarm only if much of the file is free | [Tried before](../metadata-back-end.md#size): the size in use is outdated then, so the alarm was never cleared |

**Test.** `test_defragmentation_may_outlast_the_stall_timeout` in `tests/store/test_supervisor_operation.py` is expected to fail. A pause of etcd replaces the large database.
