# During an upgrade, replicas of two releases could not commit together

**Found by** reading the scheduler (a model) while a rolling upgrade from 0.8.0 ran. The run itself continued, since each replica restarted within seconds.

**Cause.** The rule version changed once a majority of the replicas was upgraded, and until then an upgraded replica computed no step. That was designed when one replica could commit alone.
With certificates a majority must compute each step, and 0.9.0 is the first new rule version since. With three replicas, commits stopped whenever one old and one upgraded replica were the majority:

| Upgraded | Down | Why nothing committed |
|---|---|---|
| One | The second, for its own upgrade | The first signed no step of rule version 8 |
| Two | Either of them | The third could not compute rule version 9 |

**Fix.** If the roster requires certificates, an upgraded replica seals, steps and rolls back with the chain's rule version until every replica reports the new one.

Counting only the reachable replicas was rejected: one missed heartbeat of the last old replica would change the rule version for good.

**Cost.** A replica that is down or not upgraded, or that misstates its release, keeps the chain at rule version 8 until it is revoked. `volary status --json` shows each replica's `rule_version`.

**Limit.** A store without any seal still changes at a majority.

**The other roles.** An aggregator of 0.8.0 cannot verify rule version 9, and the updates expire after 32 versions, so aggregators go first.
Storage nodes of 0.8.0 refuse its step, which the replicas then compute themselves at their own links' rate, so the nodes go before the last replica.

**Rerun.** Three replicas, four storage nodes, an aggregator and 12 trainers went from 0.8.0 through both mixed states on three busy cores. The longest gap between seals was 2.5 s, rule version 9 began at version 453,
the aggregator verified every version, and the AUPRC rose from 0.43 to 0.48. The stall was not reproduced on real processes before the fix.

**Tests.** `test_certified_chain_keeps_its_rule_version_until_every_replica_is_upgraded`. `python -m benchmarks.upgrade` stops a replica in both mixed states, and requires that the aggregator verifies every version.
