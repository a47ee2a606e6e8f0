# Opacus's expanded weights skipped the check of the loss

**Found by** an independent tester of the SDK (a model) from the code, and confirmed against a real store.

**Symptom.** With `GradSampleModuleExpandedWeights`, `PrivateOptimizer` accepted a mean and a pairwise loss, so a record's influence [could exceed its bound](mean-loss-exceeded-the-budget.md).

**Cause.** The check follows the graph down to the nodes of Opacus's backward hooks. That wrapper has none, and a graph without them passed.

**Fix.** PyTorch's per-sample gradient nodes count as layers too, and their weights give `loss_reduction`.

**Test.** `test_loss_is_verified_with_expanded_weights`.
