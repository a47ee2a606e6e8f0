# One malformed answer of a replica crashed the others, or broke their status, revocations, pins and rollbacks

- **Found by** an independent tester of the guards (a model), with a mock that held one replica's key.
- **Symptom.** Nested JSON as a snapshot's description ended both honest processes. A contact with a negative age and an expiry of
  -1e18 made `/v1/status`, `/metrics` and `consortium revoke` fail, also after the mock had stopped. One byte as a copy status failed
  every pin and rollback. A heartbeat with another's `member_id` set that replica's `volary_ready` to 0.
- **Cause.** Four call sites decoded JSON themselves, and each caught other errors. The schemas checked types, but no ranges or identities.
- **Fix.** All use `decode_json` or `decode_object`, whose `IntegrityError` is no answer. Health and contacts have ranges. The roster
  supplies a heartbeat's ID and URL, and limits the members in heartbeats and contacts. A snapshot must have the model's number of chunks, and a
  version of the chain. A pin's deadline is the head that a majority of the copies reach, not the lowest that any peer states. A false page of
  history leads to the next peer, not to single fetches. [Each field is listed](../fields-that-replicas-read.md).
- **Found by the new test.** `decode_object` raised `AttributeError` for a union type, so a malformed statement or evaluation proposal failed the whole request.
- **Cost.** A peer whose contacts are malformed counts as silent, so `volary status` warns that the trainers' activity is unknown.
- **Test.** `tests/store/test_mutated_answers.py`, `tests/storage/test_mutated_node_answers.py`.
