# A reset dropped an optimizer's optional constructor arguments

**Found by** an independent tester of the SDK's fixes (a model), on real processes.

**Symptom.** Before the first step, a lost mask let 25 of 25 masked weights train, and a lost accumulator made the step 70 times larger. A subclass of Adagrad with `**options` lost its
`initial_accumulator_value` at a discard. Release 0.8.0 kept all three.

**Cause.** A reset passed only the `defaults` that the signature names, and the constructor succeeded with its default values for the rest.

**Fix.** `**kwargs` receives the arguments of the base class. If `defaults` lacks an argument, the new optimizer only shows which keys are copies of the weights, and the state is reset in place.

**Rejected.** Passing all of `defaults` to `**kwargs` fails for a subclass of AdamW, whose `defaults` has a key that its constructor refuses.

**Cost.** Such an optimizer keeps its second moments and any momentum under an unknown name at a reset, if it had state before its first step. `PrivateOptimizer` refuses it then.

**Open.** An argument that the constructor takes out of `**kwargs` and does not put in `defaults` is still lost.

**Tests.** `test_first_step_keeps_the_state_from_an_optional_argument_and_updates_the_master_weights` and `test_reset_passes_the_arguments_of_the_base_class_as_keywords`.
