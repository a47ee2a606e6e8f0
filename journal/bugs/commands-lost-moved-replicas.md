# Commands and a restarted aggregator found no store once all founders were replaced

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The three founding replicas were replaced in turn, and only the admin's file was updated, as the manual said. The trainers
continued, but `volary audit` with a trainer's file failed with "connection refused". So did a restarted aggregator, and health warned with
`verification_behind`.

**Cause.** Commands read only `replica_urls`, not the list in the trainer's state directory. The manual did not name the aggregator's file.

**Fix.** A command with a trainer's file also tries the URLs that the trainer saved. It takes no roster number or certificate from there, so it
still works against a restored store.

An aggregator has no state, and its unit has no writable directory, so it cannot remember a move. Its file must be updated like an admin's, which
the manual now says. The tester's script does not do that, and still fails on that half.

**Test.** `tests/operations/test_moved_replicas.py`.
