# A replica that rejoined during an unsigned rollback kept it

**Found by** an independent tester of the latest store fixes (a model).

**Symptom.** A replica of 0.8.0 sealed a rollback without the admin's signature, and the others withdrew it. A replica that had rejoined with an empty disk in those 3 to 6 s then signed nothing more, but showed `ready`. With a second replica down, nothing committed.

**Cause.** A replica without a saved state adopts the ledger's rollbacks without proofs, and nothing removed an adopted one.

**Fix.** An adopted rollback that has not committed leaves with the ledger's. A signed one that a lying replica removes returns with its proof when an honest replica writes it back.

The tester's script now passes.

**Cost.** One field in `verified_changes`. Health still calls a replica `ready` whose signatures never match.

**Test.** `test_replica_without_a_saved_state_gives_up_only_an_uncommitted_rollback`.
