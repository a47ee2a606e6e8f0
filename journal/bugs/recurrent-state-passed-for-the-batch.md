# A recurrent layer's state passed for the batch

**Found by** an independent tester of the clients (a model), against a real store.

**Symptom.** `PrivateOptimizer` refused a `DPLSTM` of two layers for good, at the first Poisson batch of two records. Release 0.8.0 trained it.

**Cause.** The check of independence took any first dimension of the batch's size for the batch. The final state has the layers first.

**Fix.** If a tensor of three or more dimensions has that size in the first two, the record's index is taken in both, which is right for either order.

**Test.** `test_recurrent_layer_is_judged_by_its_records_whatever_the_batch_size`, in which a layer that reads the batch as a sequence stays refused.
