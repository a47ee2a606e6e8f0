# The bound on rare entries slows the step (a cost of that fix)

**Found by** an independent tester of the fixes (a model), with the step's benchmark. It was not measured on a running store.

**Symptom.** CPU seconds for a step of 480 updates at 50M parameters, on one thread of a loaded machine. The target is 2.5 s.

| Updates | Before the [bound](attackers-outvote-one-bank.md) | With it |
|---|---|---|
| `uniform` | 1.8, 1.7 | 10.3, 10.8 |
| `trained` | 1.0, 1.0 | 3.1, 2.6 |

At 40 updates a second, such a buffer fills every 12 s, so a busy aggregator can become the limit.

**Cause.** `bound_rare_entries` decodes every table entry of every update a second time, in numpy.

**Failed attempts.** Four threads were slower than one. The tester measured no gain from the single-threaded rewrite either.

**Not tried.** Keeping the maxima and counts in the C kernel of the merge, which already visits each entry.

**Test.** None, since results are unchanged and no test asserts speed. `python -m benchmarks.step` measures it.
