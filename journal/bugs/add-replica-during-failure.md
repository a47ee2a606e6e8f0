# Adding a replica during a failure stopped the store

**Found by** two independent testers, of the administration and of the recovery tools (both models).

**Symptom.** With one of three replicas down, `add` raised the majority to three of four while two ran. No version
committed, and `revoke` needed that same majority.

**Cause.** Only removals were checked.

**Fix.** Every change of the roster's replicas needs [a serving majority of the new roster](revoked-replica-keeps-vote.md).
The same count refuses `revoke --old-certificates` if it would cut off replicas that still use their old certificate.

A store of one replica is exempt, since it could otherwise never grow. It commits nothing until the second replica runs.

**Test.** `test_change_that_would_end_the_quorum_is_refused`.
