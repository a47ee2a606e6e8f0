# Small consortia got worse with time

**Found by** the project's [upgrade benchmark](../step-size.md#small-consortia).

**Symptom.** 24 honest trainers on `clusters` lost 2 to 5 points of AUPRC after their peak.

**Cause.** The final server learning rate was tuned on 100 trainers. A round of fewer has more noise.

**Fix.** Below 100 trainers it is multiplied by sqrt(trainers / 100). Six runs of 24 honest trainers on `clusters`, `payments` and
`issuers` gained 0.1 to 1.0 points.

**Cost.** With 36 trainers, four runs of 800 s ended 0.2 to 0.8 points lower, together with the filter's changes. The
[test of the trigger defence](trigger-defence-is-partial.md), which passed by its seed, had to be replaced.

**Test.** `test_small_consortium_has_a_lower_final_rate` in `tests/aggregation/test_server_optimizer.py`.

**Still open.** An independent tester of the fixes (a model) ran `volary train` at five banks of 3,000 records and two of 200,000. AUPRC fell from 0.29 to
0.16, and from 0.26 to 0.12 on release 0.6.0, in one run each. Seven equal banks lost 2 to 3 points in 480 versions, which raised a true `regression`
alarm. The cause is not isolated.
