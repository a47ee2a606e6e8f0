# A Flower client's flat vector sent a private layer

**Found by** an independent tester of the SDK (a model), who ran ordinary loops before and after [the wider recognition of tables](unrecognized-tables.md).

**Symptom.** All 9 entries of a private dense layer changed in the head.

**Cause.** Only an array with a private tensor's shape, or one that could hold a table, was refused.

**Fix.** An array that matches no tensor is refused if a module has private tensors and fewer shared parameters than the array has entries, unless it has the size of the shared state.

**Tests.** `test_flat_vector_of_a_flower_client_must_omit_private_tensors`.
