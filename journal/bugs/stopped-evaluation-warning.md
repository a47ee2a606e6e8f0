# `evaluation_stopped` was wrong after a rollback or a reset

**Found by** a model's review of the warning, and reproduced by the tests below.

**Symptom.** After a rollback to an old version, `volary status` warned that nothing had been evaluated since that version. The gap that the
rollback left then delayed a true warning. After `reset-evaluation` it could not warn until a version had been evaluated.

**Cause.** The warning read the times of the published figures, which a rollback and a reset remove.

**Fix.** The state and the status keep the versions and times of the last nine evaluations in a field of their own.

**Cost.** One optional field, which release 0.6.0 ignores. If such a replica writes the state, the figures' times serve again.

**Tests.** `tests/evaluation/test_stopped_evaluation.py`.
