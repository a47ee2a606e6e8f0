# The observer dropped a loop's own calls, and kept inner ones

**Found by** an independent tester of the clients (a model), on real processes.

**Symptom.** A loop that summed the losses of a fraud batch and a legitimate batch sent no table row, and nothing warned. A module with 12 submodules of two outputs each raised in every `submit()`.

**Cause.** A call superseded the earlier calls of every module inside it, including itself, which was meant for the two observations of a wrapped module. And only the last eight calls could be superseded, so earlier inner ones passed for class logits.

**Fix.** A call supersedes only those of its submodules. A call of the same module is dropped only once another with the same records has received a gradient. The calls are held weakly, for as long as their graphs exist.

**Tests.** `test_every_call_before_a_backward_pass_counts` and `test_many_inner_modules_with_two_outputs_return_no_scores`.
