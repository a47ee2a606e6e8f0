# A buffer that viewed another stopped following it

- **Found by** an independent tester of the clients (a model). A running scaler registered `statistics` and its view `mean` as buffers. The
  export's accuracy was 0.58, against 0.99 with release 0.6.0, and nothing warned.
- **Cause.** The [fix for frozen tensors](frozen-shared-tensors-refused.md) took "has no gradients" for "training does not change it", and
  gave one buffer its own memory.
- **Fix.** The adapter hashes both tensors after each write, and raises `InputError` once either differs. The mark is on the tensors, so it
  survives from `save_initial_model` to a trainer of the same module.
- **Not chosen.** Keeping the shared memory: a version can give the two tensors different values, and a write to one counts as work in the
  other.
- **Cost.** That program needs the changelog's upgrade step. Separated tensors are hashed at each new version and submit.
  `half().float()` after the first `synchronize()` rounds them, so it is refused too, and the unsent work is not saved.
- **Failed attempt.** The first version took `module.double()` for a change, as an independent tester of the fix (a model) found.
- **Tests.** `test_change_of_a_separated_tensor_is_refused` and `test_separated_tensors_can_be_cast`.
