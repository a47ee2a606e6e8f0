# A head from a replica of 0.6.0 withdrew every version since the upgrade

**Found by** an independent tester of the recovery fixes (a model). It was a regression of the
[branch points](lost-version-numbers-name-second-model.md).

**Symptom.** In a store of 0.7.0, one replica was rebuilt from an image with 0.6.0. A restore then lost five versions, and a trainer presented a
head from that replica. The recovery withdrew all 36 versions, including a pinned one.

**Cause.** Such a head lists no branch IDs. The store concluded that it descends from no commit at which all replicas ran 0.7.0, although
nothing keeps 0.6.0 from returning.

**Fix.** The conclusion is limited to the case that needs it, a backup of 0.6.0 that is restored with 0.7.0. Only the first branch point of a
chain that 0.6.0 began can have the flag, and only if no replica answered as 0.6.0 then. A commit that sees a replica of 0.6.0 clears it.
A store that began with 0.7.0, or that committed beside a replica of 0.6.0, never has the flag.

At first an unreachable replica prevented the flag too. Another independent tester (a model) then restored a backup of 0.6.0 with one replica
down, and version 5 exported a second model. Now the doubt is resolved towards refusing a number.

| Rejected | Reason |
|---|---|
| Only clear the flags | The backup does not show a replica that returned to 0.6.0 after it was taken |
| Refuse a learner of 0.6.0 | A replica that keeps its disk can be downgraded without asking another |
| Keep the versions up to the base of the presenting trainer's last update | One client without a recent update still withdraws them. After a real restore, that update may come from a second copy of the trainer, and a reused number would stay |
| Write a ledger value that 0.6.0 cannot decode, so that it signs no head | That replica would fail with a decoding error. So would one that was merely down during a rolling upgrade |
| Conclude nothing from such a head | After an upgrade by restore, a commit and a restart, a lost number would name a second model |

**What remains.** If no commit of 0.7.0 before the backup saw a replica of 0.6.0, and one serves after the backup, its head still withdraws the versions
since the upgrade. No rule can avoid both errors. Take a store that leaves 0.6.0 at version 10, commits up to 20 and restarts, and a head of 0.6.0 for
version 25. In one run, the store was restored at 10 from a backup of 0.6.0, so 11 to 20 are reused. In the other it was restored at 20, and the head is from a
downgraded replica, so 11 to 20 survive. The ledger and the chain are equal. The head has only a hash, whose manifest is lost, and a reverted volume leaves no trace
of when it was restored. The store refuses 11 to 20, since the other choice exports a second model.

An independent tester of the operator's tools (a model) showed this without a downgrade: a replica was down during the upgrade, and started with 0.6.0 after
the backup. Counting an unreachable replica as one of 0.6.0 is the attempt above that exported a second model.

**Cost.** Take a backup from the middle of a rolling upgrade, after a commit by 0.7.0, and a lost head from 0.6.0. Numbers that the restored store reused before a
restart are not found, unless another client presents a head from 0.7.0. By the same argument, finding them would let a downgrade withdraw versions after every rolling upgrade.

**Tests.** `test_head_from_a_replica_that_returned_to_release_0_6_0_withdraws_no_surviving_version`, whose expected failure shows what remains, and
`test_head_from_release_0_6_0_reveals_the_numbers_that_were_reused_after_the_upgrade`.
