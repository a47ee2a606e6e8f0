# Flower ignored private tensors, packed tables and optimizers

**Found by** an independent tester of the clients (a model), on real processes.

**Symptom.** Every row of an `Embedding` reached the head if it was marked private, or if the client exchanged one flat vector. An optimizer that outlived `fit` undid a rollback.

**Cause.** The guard skips private tensors, and the adapter sent them. It matched arrays to tables by shape, and never asked where a table without an array went. Only `TorchTrainer` tracked optimizers.

**Fix.** Private tensors stay local like class weights, or are refused if the order of the arrays does not identify them. A table without an array is refused if an array that matches no tensor could hold it.
The optimizers of the client's modules are tracked.

**Tests.** `test_private_table_of_a_flower_client_stays_local`, `test_flat_vector_of_a_flower_client_is_refused` and `test_optimizer_of_a_flower_client_does_not_undo_a_rollback`.
