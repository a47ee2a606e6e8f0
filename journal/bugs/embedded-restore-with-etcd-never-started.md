# An embedded store with `[etcd]` passed a restore, and never started

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** An operator added `[etcd]` to an embedded replica's file to move it to etcd. All three steps passed, and the replica then waited for `store init`.

**Cause.** The roster gives an embedded replica no `peer_url`, and nothing compared that with the prepared replica.

**Fix.** `sign` refuses it, and names the way to etcd: a new consortium from an export.

**Test.** `test_embedded_replica_with_an_etcd_table_is_refused` in `tests/operations/test_restore_selection.py`.
