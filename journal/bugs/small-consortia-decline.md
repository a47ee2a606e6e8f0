# Small consortia got worse with time (partly open)

**Found by** the project's [upgrade benchmark](../step-size.md#small-consortia).

**Symptom.** 24 honest trainers on `clusters` lost 2 to 5 points of AUPRC after their peak.

**Cause.** The final server learning rate was tuned on 100 trainers. A round of fewer has more noise.

**An attempt that was undone.** Below 100 trainers it was multiplied by sqrt(trainers / 100). Six runs of 24 honest trainers on `clusters`, `payments` and
`issuers` gained 0.1 to 1.0 points.

With 36 trainers, four runs of 800 s ended 0.2 to 0.8 points lower, together with the filter's changes. The
[test of the trigger defence](trigger-defence-is-partial.md), which passed by its seed, had to be replaced. The lower rate was undone because
[models that converge slowly](sparse-updates-slow-matrices.md) lost 4 to 11 points against release 0.6.0.

**A second cause.** An independent tester of the fixes (a model) ran `volary train` at five banks of 3,000 records and two of 200,000. AUPRC fell from 0.29 to
0.16, and from 0.26 to 0.12 on release 0.6.0. Seven equal banks lost 2 to 3 points, and 100 trainers on `issuers` also declined. The model
memorizes the frauds: nothing limited the weights, and the merge amplified the table rows of a single bank five times.

**Its fix.** The reference trainer has a [weight decay](../weight-decay.md), and those rows are [bounded](attackers-outvote-one-bank.md), now [only with f > 1](sparse-updates-slow-embeddings.md).
Highest and final AUPRC without attackers, from single simulations:

| Consortium | Before | After |
|---|---|---|
| 12 trainers, `issuers`, 2,000 s: the decline alone | 3.3 | 0.8 |
| 100 trainers, `issuers`, 3,000 s | 45.7, 44.2 | 46.2, 46.2 |
| Five banks of 3,000 records and two of 100,000, two seeds | 25.5, 18.6; 30.5, 22.4 | 26.6, 22.8; 30.2, 26.9 |

**Failed attempt.** The full rate for the output layer, which an [ablation](../server-optimizer.md#leave-one-out-ablation) had suggested, changed
four runs by -1.1 to +0.8 and left their decline.

**The tiny banks.** Their decline fell below 1 point in its test once updates [omitted the categories with few frauds](../category-support.md), whose rows had memorized them.

**Before that,** if most banks had only a few dozen frauds, the decline was still 4 to 7 points. It was 3 to 4 with the first design of the decay, which the table shows. A stronger decay underfits large
consortia. Other models need their own regularization: 12 trainers of `mlp` fell from 47.7 to 41.8 before these changes, which do not affect its dense layers.

**Tests.** In `tests/testbed/test_honest_runs.py`, `test_small_consortium_does_not_get_worse_with_time`, and
`test_consortium_of_mostly_tiny_banks_does_not_get_worse_with_time`.
