# A second store with the higher Raft term stops or replaces the intact store

**Outcome.** The [start gate](../start-gate.md) keeps the second store from forming, so the snapshot filter and the comparison of logs are deleted. The rest of this entry describes the earlier state.

**Found by** an independent tester of the store (a model).

**Symptom.** The reverted replica A led [a second store](reverted-and-revoked-replicas-fork.md) at the higher term, and reconnected to the intact B and D. In two runs B and D
had no quorum for all 120 s, and nothing halted. In others they discarded their logs, or B installed A's Raft snapshot within 2 s. A version, a pin and a revocation were lost.

| Cause | Fix |
|---|---|
| Both clusters have one ID, so B followed A and could append nothing. After the stall, its start gate found the conflict but admitted A again | The gate presents its entries to A, which halts, and ignores A's report. The peer proxy excludes A until it has discarded its log |
| As A's follower, B reported that it served. D counted B's failed comparison as a second proof that its own log was lost | A failed comparison does not count |
| With only A serving, D took itself for a removed member | An excluded peer is not asked for the membership |
| Once A had compacted its log, its snapshot replaced B's keys before any gate | The proxy refuses snapshots for 24 s after a member's last barrier, unless a serving majority has no conflict with its log. A stalled member reaches its gate earlier |

**Failed attempt.** The first three fixes alone. With a compacted log at A, B still lost version 12 and its pin.

**Result.** In five runs with real processes, three before the snapshot fix and two with it and a compacted log, B and D kept version 12 and its pin. They had no quorum for
11 to 25 s. The second store halted after 10 to 12 s, and the intact one after 19 to 35 s, when A presented its entries.

**Cost.** A member that falls over 5,000 entries behind gets its snapshot no earlier than 4 s after its last barrier, or 24 s if it cannot reach a serving majority's supervisors.

**What remains.** B still installs A's snapshot if it has had no quorum for 24 s or since its start. It also does if the logs cannot be compared: A's supervisor is unreachable,
or a WAL no longer has the compared entry. A fix needs a comparison before every snapshot. That would block ordinary members whose entries the leader has purged, and was not tried.

**Tests.** `tests/store/test_second_store_term.py`. `test_intact_member_without_a_quorum_keeps_its_log` is expected to fail.
