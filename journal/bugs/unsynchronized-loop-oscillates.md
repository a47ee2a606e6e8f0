# A loop without `synchronize()` oscillated

**Found by** the project's [learning benchmark](../server-optimizer.md#results-on-other-seeds), as a collapse under attack.

**Symptom.** If trainers move their work onto a new version only when they submit, 100 of them ended at a balanced accuracy of 55 to 62
on `payments`, against 88 with `synchronize()`.

**Cause.** Not the attackers: the runs with their updates removed, and those without any, were as bad. Such an update is about a round
old, and the rate was lowered only in proportion to that age. Training was unstable at that rate.

**Fix.** Between median ages of 0.4 and 1 round, the rate falls with the square of the age. Without attackers, after 600 s:

| Run | AUPRC, balanced accuracy before | After |
|---|---|---|
| `payments` seed 11 | 29.2, 54.7 | 31.5, 83.0 |
| `issuers` seed 11 | 15.5, 78.6 | 20.1, 83.6 |
| `mlp`, `payments` seed 11 | 26.3, 65.4 | 25.1, 69.2 |

The change was chosen on seed 1, where the cube gave the same balanced accuracy and 3 points less AUPRC.

**What remains.** Such a loop still learns far more slowly: with `synchronize()`, the first run reaches 47. It was not measured under attack again.

**Cost.** Buffers of old updates take steps up to 2.5 times smaller.

**Test.** `test_loop_without_synchronize_is_stable` in `tests/testbed/test_honest_runs.py`.
