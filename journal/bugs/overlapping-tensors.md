# Tensors that share memory produced work that nobody did

**Found by** an independent tester of the clients (a model).

**Symptom.** In a tied autoencoder whose decoder weight was a transposed view of the encoder's, a trainer that never
trained submitted each version's change again.

**Cause.** Ties were recognized only as one `Parameter` object under two names. A write to one view looked like training
in the other.

**Fix.** Entering the block and `save_initial_model` refuse overlapping tensors, and name both. Disjoint views of one
buffer, also interleaved ones, are accepted. Tying the two silently is not possible, since the layout has both.

**Cost.** Such a model must keep one parameter and transpose it in its forward pass.

**Test.** `tests/trainer/test_overlap.py`.
