# Master weights received each version twice

**Found by** an independent tester of the SDK's fixes (a model), on real processes.

**Symptom.** With the documented copy to master weights in `optimizer.state`, steps with zero gradients moved the weights by 0.024. Another bank's change of 0.021 became 0.046 in the head. Release 0.8.0 did not do that.

**Cause.** `OptimizerTracker` added the SDK's change to copies that the loop had already updated.

**Fix.** An entry that already rounds to its parameter is not moved. If the loop has updated the copies between two writes, only the second write is added.

**Rejected.** A tensor's version counter also rises for unrelated changes, and misses writes through `.data`.

**Tests.** `test_master_weights_receive_each_change_once`.
