# A minority of the replicas started a new rule version

**Found by** an independent tester of the administration commands (a model).

**Symptom.** With one of three replicas upgraded, a running aggregator or 25 s without a quorum made that replica commit a
version of the new rule. The other two could not read its state, so a crash of the upgraded replica stopped all commits.

**Cause.** Only the scheduler checked for an upgraded majority. `POST /v1/seal` and rollbacks sealed without it. The
scheduler itself gave the check up after 20 s, and counted time without a quorum.

**Fix.** All three paths use one check, which has no timeout. None is needed: a live majority either holds a replica of
the earlier release, which can commit, or is upgraded as a whole. The timeout had also covered a restarted replica that
sees no upgraded majority and finds a seal of the earlier release on a chain that has the new state. The ledger now keeps
the highest rule version of any seal in its own key, which earlier releases neither read nor write.

**Cost.** One new ledger key. Until a majority is upgraded, an upgraded replica answers `unavailable` to a seal or a
rollback, and the client fails over.

**Tests.** `tests/store/test_rule_adoption.py`. Two cases in `tests/store/test_scheduler.py` expected the timeout, and
now expect no write.
