# A head from a replica of 0.6.0 withdrew every version since the upgrade

**Found by** an independent tester of the recovery fixes (a model). It was a regression of the
[branch points](lost-version-numbers-name-second-model.md).

**Symptom.** In a store of 0.7.0, one replica was rebuilt from an image with 0.6.0. A restore then lost five versions, and a trainer presented a
head from that replica. The recovery withdrew all 36 versions, including a pinned one.

**Cause.** Such a head lists no branch IDs. The store concluded that it descends from no commit at which all replicas ran 0.7.0, although
nothing keeps 0.6.0 from returning.

**Fix.** The conclusion is limited to the case that needs it, a backup of 0.6.0 that is restored with 0.7.0. Only the first branch point of a
chain that 0.6.0 began can have the flag, and only if every replica ran 0.7.0 then. A commit that sees a replica of 0.6.0 clears it.
A store that began with 0.7.0, or that committed during its rolling upgrade, never has the flag.

| Rejected | Reason |
|---|---|
| Only clear the flags | The backup does not show a replica that returned to 0.6.0 after it was taken |
| Refuse a learner of 0.6.0 | A replica that keeps its disk can be downgraded without asking another |
| Conclude nothing from such a head | After an upgrade by restore, a commit and a restart, a lost number would name a second model |

**What remains.** If all replicas left 0.6.0 between two commits, and one returns to it after the backup, its head still withdraws the versions
since the upgrade. The ledger and the head are then the same as for a restored backup of 0.6.0 that has committed as many versions.

**Cost.** Take a backup from the middle of a rolling upgrade, and a lost head from 0.6.0. Numbers that the restored store reused before a
restart are not found, unless another client presents a head from 0.7.0. Another independent tester (a model) showed the same for a backup of 0.6.0 that is
restored with 0.7.0 while one replica is down: version 5 exported a second model. Ignoring unreachable replicas would find those numbers, but in an ordinary
rolling upgrade such a replica may still run 0.6.0, and its later heads would withdraw surviving versions. That was not tried; the case is an expected failure.

**Test.** `test_head_from_a_replica_that_returned_to_release_0_6_0_withdraws_no_surviving_version`, whose expected failure shows what remains.
