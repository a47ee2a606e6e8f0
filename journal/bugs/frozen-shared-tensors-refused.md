# A model whose constant tensors share memory no longer started

- **Found by** an independent tester of the SDK's fixes (a model), with two frozen embeddings of one array. Release 0.6.0 trained it correctly.
- **Cause.** The new check for shared memory refused every overlap.
- **Fix.** Of two overlapping PyTorch tensors without gradients, one gets its own memory. For numpy arrays the SDK cannot know which are trained, so
  the error now also advises a copy.
- **Test.** `test_tensors_without_gradients_get_their_own_memory`.
