# An auxiliary head, and scripting a closure, were refused

**Found by** an independent tester of the SDK's fixes (a model), and listed as known issues.

**Symptom.** A hand-written decoder of 512 by 30 entries made every `submit()` raise. `torch.jit.script` failed on a wrapped `forward` that used a variable of an enclosing function.

**Cause.** Only the fraud score was differentiated, so nothing showed that the decoder is dense. TorchScript resolves names in the wrapper's globals and closure.

**Fix.** A parameter on which no score depends is probed with the module's other outputs for each record, and is no table if they reach most of it. The wrapper's globals include the closure's variables.

**Tests.** `test_auxiliary_head_is_no_table` and `test_wrapped_forward_method_with_a_closure_can_be_scripted`.
