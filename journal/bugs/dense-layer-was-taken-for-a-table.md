# A dense layer of the user's own class was taken for a table

**Found by** an independent tester of the SDK's fixes (a model), on real processes.

**Symptom.** A ReLU network of `nn.Linear` subclasses raised in `submit()` with four of four seeds. Release 0.8.0 did not raise.

**Cause.** Inactive units made over half of a gradient zero, which was the only evidence of a table. One record then read too many of its rows.

**Fix.** Such a table is confirmed at the next submit. One record's score is differentiated with eight random sign patterns of all weights. That leaves the rows of a lookup the same, and
changes the active units of a layer. If the entries that it reaches grow to over half, the parameter is dense.

**Same mistake.** The parameter of an orthogonal parametrization has a triangular gradient, so `test_fresh_module_gives_the_trained_outputs` failed in the full suite. The parametrizations of PyTorch's dense layers now count as dense.

**Rejected.** Exempting subclasses of PyTorch's layers would miss `inputs @ self.kernel`, and stop guarding a subclass with one-hot inputs.

**Cost.** Nine passes of one record and a temporary copy of the model, at the first submit after such a gradient.

**Tests.** `test_dense_layer_with_inactive_units_is_no_table` and `test_parametrization_is_guarded_like_its_layer`.
