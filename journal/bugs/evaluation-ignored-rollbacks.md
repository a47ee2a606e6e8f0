# The evaluation ignored rollbacks

- **Found by** an independent tester of the learning and evaluation (a model), and by an independent tester of the dashboard (a model).
- **Symptoms.** After `revoke` and `rollback --best`, the `backdoor` alarm stayed for ever, and the status repeated the advice to roll back. A
  version that a rollback had undone could remain the best.
- **Cause.** A rollback made the trainers drop their references, they took no new one during an alarm, and the store continued an alarm while nobody
  searched. The store's state itself never changed at a rollback.
- **Fix.** `apply_rollbacks` removes undone versions from the figures and the candidates, and ends the alarms if the restored version is the best
  or precedes it. Otherwise the trainers keep their references from before the alarm, and their reports decide. The function is idempotent and runs
  whenever a replica applies a change of the ledger, so no second write can be lost, and a state that release 0.6.0 left stuck is repaired.
- **Also found.** A version with exactly the best's AUPRC became the best whenever the stored figure had been rounded down. The comparison now rounds both.
- **Two gaps of that fix,** found by an independent tester of the fixes (a model). At first a reference that the rollback had undone did not count, so after a
  rollback to a clean version before all references nobody could end the alarm. Such a reference is clean all the same, and now counts. And an attacker
  that was not revoked planted its backdoor again before the first new reference, so no alarm followed. Trainers now copy the rollback's own version as
  they pass it, and use it as that reference. A trainer that is down during the rollback still takes a later one.
- **Tests.** The rollback tests in `tests/evaluation/test_continuity.py`.
