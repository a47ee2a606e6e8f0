# Flower refused a tall dense layer, or dropped its saved work

**Found by** an independent tester of the SDK's fixes (a model), on real processes.

**Symptom.** `Linear(30, 512)` in a global module raised `InputError`. With the module as an attribute, the unsent work was not saved at the end. Release 0.8.0 did neither.

**Cause.** A tall matrix counted as a table unless its values equalled those of a known module's parameter, which they no longer do after a `flush`.

**Fix.** An array keeps its match. Without a known module, a matrix is dense if only PyTorch's dense layers have had its shape in `fit`, or if it lies between two biases that fit it, as in Keras.

**Cost.** The global hook reads the shapes of each called layer's parameters. Any other tall matrix still needs `supported_rows`.

**Tests.** `test_tall_dense_layer_of_a_flower_client_is_no_table` and `test_kernel_between_two_biases_is_no_table`.
