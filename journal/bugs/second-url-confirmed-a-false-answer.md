# A replica with two URLs confirmed its own false refusal

**Found by** an independent tester of the guards' fixes (a model).

**Symptom.** A trainer's `replica_urls` named a replica differently than the roster. That replica's false `bad_request` counted twice, and ended the trainer.

**Cause.** Refusals, unsigned answers, statuses and claims of a roster were counted by URL.

**Fix.** They are counted by the member ID in the server's TLS certificate.

By reading, an unsigned answer also counted alone while the other replicas limited the rate. They are now asked again until the timeout (`test_sole_answer_waits_for_rate_limited_replicas` in `tests/client/test_failover.py`).

**Cost.** One more certificate parse for each connection.

**Tests.** `test_replica_with_two_urls_does_not_confirm_its_own_answer` in `tests/client/test_false_answers.py`, and `test_replica_with_two_urls_is_no_majority_for_a_new_client` in `tests/client/test_roster_trust.py`.
