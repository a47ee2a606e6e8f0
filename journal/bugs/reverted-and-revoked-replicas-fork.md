# A reverted and a revoked replica form a second store

**Outcome.** Both wait at the [start gate](../start-gate.md) for the third member of their saved lists. The rest of this entry describes the earlier state.

**Found by** an independent tester of the core (a model).

**Symptom.** C was replaced by D while it was down, and its machine later started again. A was reverted to before the replacement, and started while it reached
neither B nor D. In four of four runs, A and C committed other versions than B and D. After the partition the store halted in one run, A dropped its versions without
a halt in one, and both stores still served after 45 s in two. A client that presents the other store's head does cause a halt.

**Cause.** A and C are a majority of their roster, and their files equal those of a store whose third replica has failed.

**Failed attempt.** Sending the log comparison to any serving replica, not only to a majority of the own roster. In a test, a restarted A never got that far, since it first
waits because its entries differ from B's. It would not have stopped a running A either.

**Partial fix.** If the first store has the higher Raft term, the second now ends soon after A reaches B again, and the first one halts.

| Cause | Fix |
|---|---|
| A `ready` replica never asked for a newer roster | It asks while a peer has another confirmed ledger. The new roster disconnects C |
| A's etcd exited on a heartbeat of the other leader, or A was outvoted. Its log was then distrusted, and never compared | A member that has served reads its last entries after such an exit, unless its directory was replaced |
| With its old roster, A reached no serving majority to compare with | Before a rejoin, it presents the entries to any serving replica |

With real processes, both stores served for over 50 s in one of four runs before the fix, and nothing halted in another. In four runs with it, the store halted 4 to 26 s after the partition ended.

**What remains.** The second store itself. If C was down from before its revocation, A and C have the same bytes as when B has failed for good, and a version is then due within 60 s.

A second store with the higher term has [its own entry](second-store-with-higher-term.md).

**Rejected.** Stopping C's votes once it has been refused as `not_a_member`. The refusal carries no proof, and a store that was restored from a backup sends it to a valid replica too.
Sending C the newer roster as proof would disclose the members to a revoked key. Neither helps if C has reached no replica since its revocation.

**Tests.** `test_reverted_and_revoked_replica_form_no_second_store` in `tests/store/test_reverted_disk_partition.py` is expected to fail.
The next test there and `test_ready_replica_asks_for_a_newer_roster_if_a_peer_has_another_ledger` show the partial fix.
