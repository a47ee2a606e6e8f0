# Lightning sent nothing with an unwrapped optimizer

**Found by** an independent tester of the integrations (a model), on real processes.

**Symptom.** Under manual optimization, a module stepped its own optimizer object 500 times, and the head stayed at version 0.

**Cause.** The callback acted only when `global_step` changed, which Lightning's wrapper of the optimizer does.

**Fix.** Under manual optimization, each batch counts as a step. Counting the steps of `torch.optim` was not built, since it would miss updates by hand.

**Test.** `test_steps_of_an_unwrapped_optimizer_are_sent`.
