# Optimizer state undid rollbacks and other banks' work

**Found by** two independent testers (models), of the SDK and of the integrations, on real processes.

**Symptom.** After a rollback, Adam's momentum merged 41% of the undone change again, in a resumed Lightning job and in a plain loop. A schedule-free optimizer took a weight that another bank had raised from 0.576 back to 0.03.
With PyTorch 2.8, Adagrad raised `KeyError` after a discard.

**Cause.** Only the callbacks reset the state, and not for a checkpoint from before the rollback. `synchronize()` moved the parameters but not the optimizer's copy of them. That Adagrad creates its state in the constructor.

**Fix.** `OptimizerTracker` acts in PyTorch's global step hook, so it covers every loop. It resets the state after a discard, and at an optimizer's first step if the chain has a rollback. A key of the state whose
first values are close to the parameters is a copy, and receives the SDK's changes. A reset gives Adagrad the state of a new one. `DistributedTrainer` has a tracker on every rank.

**Rejected.** Turning the copies into offsets around each write needs no memory, but rank 0 may write twice in a call, so the ranks would round differently and diverge.

**Open.** The hook does not run in a compiled step, and weights outside `optimizer.state` are not seen.

**Cost.** A checkpoint does not say whether it precedes the last rollback, so every resume in such a chain loses its moments. An optimizer with copies needs one more copy of the model between a write and its next step.

**Tests.** `tests/trainer/test_optimizer_state.py`, and `test_unequal_calls_raise_and_optimizer_state_stays_equal`.
