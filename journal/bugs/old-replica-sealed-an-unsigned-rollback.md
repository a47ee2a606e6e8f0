# A rollback through a replica of 0.8.0 stopped all commits

**Found by** an independent tester of the admin's signatures (a model), in 2 of 2 runs. The [signatures](ledger-write-changed-pins.md) had caused it, before any release.

**Symptom.** The chain had rule version 9, and one replica of three ran 0.8.0 again. `volary rollback` reached that one first, and was accepted. Nothing committed afterwards,
also once that replica was upgraded, and each further rollback got "another rollback is in progress".

**Cause.** 0.8.0 seals a rollback without the approval. The others refused to sign its step, and nothing replaced a rollback's seal.

**Fix.** Only a verified rollback is in progress, so the command's retry at a second replica replaces the seal with a signed one. If none arrives within 3 s per rank, a replica
replaces it with the seal of an empty version, and removes the rollback from the ledger. Pending updates stay pending.

**Rejected.** Withdrawing every rollback that a replica cannot verify. One replica's wrong verdict would then replace a seal that the others have accepted, which stops the store.
All replicas agree on the absence of a proof, so only that case is withdrawn.

**Cost.** One empty version, and a pause of at least 3 s, in that case only.

**Test.** `test_rollback_that_the_previous_release_seals_does_not_stop_commits` in `tests/store/test_admin_signatures.py`.
