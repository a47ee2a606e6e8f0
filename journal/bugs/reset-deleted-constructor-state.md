# A reset deleted the state that an optimizer's constructor creates

**Found by** an independent tester of the SDK's fixes (a model), on real processes.

**Symptom.** A custom optimizer that is written like Adagrad raised `KeyError` in its first step, or after a discard. Release 0.8.0 did not.

**Cause.** A reset cleared the state, and rebuilt only that of `torch.optim.Adagrad`.

**Fix.** Unless the state was empty before a step, a reset constructs a new optimizer of the same class on aliases of the parameters, and takes its state. If the constructor needs other arguments
than `defaults`, every key stays, and the copies of the weights and the known momentum are reset in place. `PrivateOptimizer` refuses an optimizer that it can reset only so.

**Rejected.** Restoring the values that were first seen would restore the undone momentum of a resumed optimizer.

**Open.** In the second case, momentum under another name survives a rollback, as in release 0.8.0.

**Tests.** The cases `eager` and `renamed_argument` of `tests/trainer/test_optimizer_state.py`.
