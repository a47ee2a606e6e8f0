# The evaluation ignored rollbacks

- **Found by** an independent tester of the learning and evaluation (a model), and by an independent tester of the dashboard (a model).
- **Symptoms.** After `revoke` and `rollback --best`, the `backdoor` alarm stayed for ever, and the status repeated the advice to roll back. A
  version that a rollback had undone could remain the best.
- **Cause.** A rollback made the trainers drop their references, they took no new one during an alarm, and the store continued an alarm while nobody
  searched. The store's state itself never changed at a rollback.
- **Fix.** `apply_rollbacks` removes undone versions from the figures and the candidates, and ends the alarms if the restored version is the best
  or precedes it. Otherwise the trainers keep the references that the rollback did not undo, and their reports decide. The function is idempotent and runs
  whenever a replica applies a change of the ledger, so no second write can be lost, and a state that release 0.6.0 left stuck is repaired.
- **Also found.** A version with exactly the best's AUPRC became the best whenever the stored figure had been rounded down. The comparison now rounds both.
- **Tests.** The rollback tests in `tests/evaluation/test_continuity.py`.
