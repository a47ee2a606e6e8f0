# The documented broadcast omitted buffers

**Found by** an independent tester of the clients (a model).

**Symptom.** With `broadcast_buffers=False`, only rank 0 had the input statistics of version 0. The export's AUPRC was 1 to 3 points lower, with no error.

**Cause.** The SDK also writes buffers, but the loop in docs/sdk.md and the error for a missing broadcast named only parameters.

**Fix.** Both include the buffers. The first version of the loop broadcast every buffer as it was. Another independent tester (a model)
showed that gloo then corrupts the heap for a buffer from `expand()`, and copies half of a column. The loop now makes them contiguous.

**Still open.** The SDK cannot see which tensors a collective call sent, so a loop that omits the buffers still diverges without an error
(`test_buffers_of_ranks_stay_equal_without_their_broadcast`).

**Test.** `test_documented_loop_copies_parameters_and_buffers` runs the page's code.
