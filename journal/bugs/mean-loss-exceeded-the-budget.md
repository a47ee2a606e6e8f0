# A mean loss exceeded the privacy budget

**Found by** an independent tester of the SDK (a model), by arithmetic, and listed as a known issue with an expected failure.

**Symptom.** `PrivateOptimizer` accepted `BCEWithLogitsLoss()` with its default mean. One more record then rescales every other gradient, so its influence can reach twice `max_grad_norm`.
So can a sum under Opacus's default `loss_reduction="mean"`, and a pairwise loss exceeds that.

**Cause.** The check of independence repeats only the module's calls.

**Fix.** During a private step, `torch.autograd.backward` is wrapped, and the graph is read from the loss down to the layers. Each path must have a mean over the batch exactly if Opacus multiplies by the batch's size.
A division by a number that equals that size counts once it has followed two different sizes. The second derivative by the last layer's output must be zero between the two halves of the batch.

**Rejected.** Scaling each gradient to exactly `max_grad_norm` makes any common factor harmless, but changes what every existing loop learns. A hook on the scores runs after the loss's saved values are freed.

**Open.** Constants that the loop computes from the records, and selections such as `topk`, have no derivative. A step after `claim_budget` is not checked for noise: an unchanged entry does not
prove its absence, since a small step rounds away, and in a dense layer nothing does.

**Cost.** Two more backward passes through the loss in each step.

**Test.** `test_gradient_of_a_record_must_not_depend_on_the_batch`, with 14 losses and both reductions.
