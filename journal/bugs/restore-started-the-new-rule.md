# A restore started the new rule version before the replicas had it

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** An admin with the new release signed a restore while replicas of 0.8.0 remained. With one of three upgraded, two versions committed in 90 s.
With two upgraded and one of those down, none did: the two running replicas replaced each other's seal without end. The same restore, signed by 0.8.0, had gaps of 2.3 s.

**Cause.** `sign` sealed the epoch's first version with its own release's rule version, and the new ledger recorded that as adopted. An upgraded replica then signed no step of
rule version 8. The same mistake: a chain without a seal, such as a successor that starts during the upgrade, took the new version as soon as a majority had it.

**Fix.** A restore keeps the rule version in force, and the replicas adopt the new one by their usual check. A chain without a seal starts with the previous version if a replica
reports that. An unreachable one does not count, or a new store with one replica down would start with the old rule.

The tester's script now has gaps of 1.8 and 2.1 s.

**Cost.** None measured. A replica of 0.8.0 that is added after the adoption still signs no step, so it counts as down.

**Tests.** `test_restore_keeps_the_rule_version` and `test_new_chain_starts_with_a_rule_version_that_all_reachable_replicas_have` in `tests/store/test_rule_adoption.py`.
The test of adoption across a restart there adopted with two of three replicas; it now adopts with all three, and restarts beside one old and one unreachable replica as before.
