# The bound on rare entries made the step too slow for the commit bound

**Found by** an independent tester of the fixes (a model).

**Symptom.** With the [bound](attackers-outvote-one-bank.md), a step of 480 full updates at 50M parameters took 9.5 s on an idle core instead of 2.3, and 25 to 29 s
at a replica on an overloaded machine. At 40 updates a second such a buffer fills every 12 s. So on a slower core the buffers grow to all 1,200 trainers,
and the step alone approaches 60 s.

**Cause.** `bound_rare_entries` decoded every table entry of every update a second time, in numpy.

**Failed attempts.** Four threads were slower than one, and combining the updates block by block gained nothing.

**Fix.** A C kernel beside that of the merge keeps the maxima and counts. The deltas and records of the benchmark's `trained` and `uniform` buffers have the
same bytes as before. The step is still [slower than in 0.6.0](../cost-of-the-fixes.md#the-step-and-the-sdk).

**Tests.** `test_kernel_equals_the_dense_definition` and the unchanged hash in `tests/aggregation/test_rare_entries.py`. No test asserts speed;
`python -m benchmarks.step` measures it.
