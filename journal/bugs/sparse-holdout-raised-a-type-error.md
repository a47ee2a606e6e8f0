# A sparse holdout raised a bare `TypeError`

**Found by** an independent tester of the SDK (a model). Release 0.8.0 has it too.

**Cause.** `set_holdout` converts its tensors to numpy arrays, which PyTorch refuses for a sparse layout.

**Fix.** The conversion raises `InputError` and names `to_dense()`. It does not make the copy itself, which can be far larger than the tensor.

**Test.** `test_sparse_holdout_is_refused_with_its_remedy`.

The same tester found that a one-hot layer with CSC inputs sends every column, with a warning. No fix was tried, and `test_linear_layer_with_sparse_inputs_is_guarded_without_a_dense_copy` is expected to fail for that layout.
