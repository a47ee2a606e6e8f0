# A Flower client with a copy of its module was refused

**Found by** an independent tester of the SDK (a model), who ran ordinary loops before and after [the wider recognition of tables](unrecognized-tables.md).

**Symptom.** A FedProx client with one rare flag and a clipped result was refused, since an array could be either module's weight.

**Cause.** The candidate with a gradient was preferred only if all were tables, and the copy's `Linear` layer never becomes one.

**Fix.** Among the tensors at the array's index, that with a gradient is always preferred.

**Tests.** `test_one_hot_layer_of_a_flower_client_is_told_from_its_untrained_copy`.
