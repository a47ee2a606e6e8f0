# The step's sort by coordinate took over 60 s

**Found by** an independent tester of the full scale (a model).

**Symptom.** At 50M parameters, `trimmed_mean` needed 61 to 107 s per version, and the default rule over 40 s for large state tensors.

**Cause.** Each part of the table decoded every payload again, and one thread sorted it along the strided axis.

**Fix.** Parts are ranges of blocks, each decoded once, sorted along the contiguous axis, and spread over `step_thread_count` threads.
The deltas of `trimmed_mean` are unchanged. The longest gap of the tester's run is now 14 s, and 8 s with 1M values of state.

**Cost.** About 200 MB of memory per thread during such a step.

**Test.** `tests/aggregation/test_coordinates.py`.
