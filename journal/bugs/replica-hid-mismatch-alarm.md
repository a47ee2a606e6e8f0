# One replica hid a `mismatch` alarm, and the audit passed

**Found by** an independent tester of the guards (a model).

**Symptom.** A replica left the aggregator's report out of `/v1/verifications`, and added its own. The audit said `passed`.

**Cause.** Each report was signed, but the list was one replica's word. So were the lost numbers, which cancel alarms, the `mismatch` that stops `follow`, and the answer to an aggregator's upload of its report.

**Fix.** A quorum signs a `ReportsStatement` with the client's nonce, the hash of the list and the lost numbers. The audit, `follow` and `status` read that. An upload counts
only once two replicas show it. It is a new statement, since a field in `StateStatement` would have changed bytes that replicas of 0.8.0 sign.

**Cost.** One round trip between replicas for each read, and four small requests for each report. The audit and `follow` need a majority of upgraded replicas.

**Test.** `test_replica_cannot_hide_an_alarm` in `tests/client/test_false_answers.py`.
