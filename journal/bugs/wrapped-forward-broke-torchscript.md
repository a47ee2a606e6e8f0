# The wrapper of `forward` broke `torch.jit.script`

**Found by** an independent tester of the SDK's fixes (a model), on real processes.

**Symptom.** Scripting an autoencoder with a parameter of its own failed with `undefined value functional` while the trainer was open. Release 0.8.0 compiled it.

**Cause.** TorchScript takes the source from `__wrapped__`, but the globals from the wrapper.

**Fix.** The wrapper has the globals of the wrapped function.

**Rejected.** Wrapping only for parameters with a table's shape would stop guarding a small hand-written table, and leave models with tables unscriptable.

**Open.** A wrapped `forward` that uses a variable of an enclosing function still cannot be scripted before `close`.

**Test.** `test_module_with_a_wrapped_forward_method_can_be_scripted`.
