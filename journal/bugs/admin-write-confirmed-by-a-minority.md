# Two of five replicas confirmed an admin's write

- **Found by** the project's own record of faults, and shown by an independent tester of the core (a model).
- **Symptom.** With one member removed and one rejoining, etcd had three voters. With two of them running, `DELETE /v1/pins/1` returned 204.
- **Cause.** The handlers returned after etcd's quorum. Only the client library then asked for a certified state.
- **Fix.** A pin, unpin, rollback or roster change returns only after a majority of the roster has signed the state that follows it. Otherwise the answer is
  `unavailable`, which leaves the result open. Two exceptions: a roster of at most two replicas, whose second may not have started, and a replica that revokes itself.
- **Cost.** One more round of signatures for each of these requests.
- **Test.** `test_admin_change_is_not_confirmed_while_only_etcd_has_a_quorum` in `tests/store/test_faulty_replica.py`.
