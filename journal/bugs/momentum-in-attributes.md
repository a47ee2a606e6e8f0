# Momentum in an optimizer's attributes undid a rollback

**Found by** independent testers of the SDK (models), and listed as known issues.

**Symptom.** An optimizer with `self.velocity` merged part of an undone change again. One whose constructor read `kwargs["divisor"]` lost that value at its first step.

**Cause.** A reset saw only `state`. And it took `**kwargs` for the arguments of the base class, which `defaults` has.

**Fix.** The attributes of an optimizer outside `torch.optim` are compared around each step, by identity and version. One that a step has changed, and that began as zeros, a number or absent, returns to that at a reset.
A constructor with `**kwargs` that creates its own kind of state is not called again for a reset; the known values are reset in place.

**Rejected.** Restoring a copy of every attribute would put outdated master weights back, and replace views of the parameters.

**Open.** Copies of the weights in attributes, which do not name their parameter.

**Tests.** The cases `attribute` and `list` of `test_optimizer_does_not_undo_a_rollback`, `test_reset_keeps_the_attributes_that_are_no_momentum`, and `KeywordOptimizer` in the same file.
