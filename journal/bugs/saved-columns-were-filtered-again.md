# A restart dropped the saved work of a one-hot layer

**Found by** an independent tester of the SDK (a model) from the code, and confirmed by a test.

**Symptom.** After a clean restart, the saved work in a supported column was not sent, unless the new process had counted five of its frauds by the first submit.

**Cause.** Saved work bypasses the filter for the tensors that a trainer knows at its start. A `Linear` weight turns out to be a table only in training.

**Fix.** The file lists the indices of those weights after the hash of the other tables' names.

**Rejected.** Treating every `Linear` weight as filtered would copy the saved work of large dense layers, and either drop or trust all that release 0.8.0 has saved.

**Open.** The header has room for three indices. The saved work of further one-hot layers is filtered again.

**Test.** `test_saved_work_of_a_one_hot_layer_needs_no_support_of_the_next_process`.
