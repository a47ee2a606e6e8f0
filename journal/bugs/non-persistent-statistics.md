# Running statistics with `persistent=False` left the bank

**Found by** an independent tester of the SDK (a model).

**Symptom.** A bank registered BatchNorm's `running_mean` and `running_var` as non-persistent. The mean of its records
appeared in every export, and replaced the other banks' local values.

**Cause.** `find_tensors` tested a buffer's name before its persistence.

**Fix.** Persistence is tested first. A consortium that 0.6.0 created from such a module has these tensors in its
layout. The adapter then keeps the global values in a placeholder, so the module's buffers are neither read nor written,
and it logs their names.

**Cost.** Values that 0.6.0 has already merged stay in the chain. `load_exported_model` no longer fills these buffers.

**Test.** `tests/trainer/test_local_buffers.py`.
