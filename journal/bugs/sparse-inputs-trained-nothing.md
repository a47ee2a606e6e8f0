# A layer with sparse inputs was slow and sent nothing

**Found by** an independent tester of the SDK (a model), who ran ordinary loops before and after [the wider recognition of tables](unrecognized-tables.md).

**Symptom.** A step of `Linear(2**17, 1)` on sparse batches took over 300 ms instead of 3, no weight reached the store, and `augment_batch` raised.

**Cause.** The one-hot guard made each batch dense. Sparse records cannot be hashed or split, so no column ever had support.

**Fix.** Undone for sparse inputs: such a layer is not observed, and a sparse batch is not announced. A step takes 3 ms again.

**Later.** The layer then sent every column, until sparse records were [split by their indices](unobserved-one-hot-layers.md).

**Test.** `test_linear_layer_with_sparse_inputs_is_guarded_without_a_dense_copy`.
