# During an upgrade, a stopped replica was never removed

**Found by** an independent tester of the upgrade (a model), on real processes. The [fix of the removal](removal-weakened-the-store.md) caused it, and no release had it.

**Symptom.** The leader was upgraded, the second replica stayed down, and the third, of 0.8.0, restarted 45 s later. Both waited for the second, and nothing committed. A store of only 0.8.0 had removed it, and resumed in 8.5 s.

**Cause.** A removal needs the findings of a majority of the other replicas, and one of 0.8.0 cannot decode the request for its finding.

**Fix.** A peer of 0.8.0 that answers counts as sharing the leader's finding, which is that release's own rule. Upgraded peers are still asked.

**Cost.** Until the upgrade ends, a leader's bad route can remove a healthy voter, as in 0.8.0.

**Test.** `test_leader_removes_a_stopped_member_beside_peers_of_release_0_8_0`.
