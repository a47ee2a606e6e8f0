# With few held-out frauds, the status showed an AUPRC that was 20 points too high

**Found by** the project's [benchmark of the evaluation](../federated-evaluation.md#results).

**Symptom.** On ULB, with 33 held-out frauds, seven honest replays published about 1.0 for a test AUPRC of 0.8.

**Cause.** Most holdouts have one or two easy frauds and an AUPRC of 1. The mean is clipped towards the median, which omits the difficult frauds.

**Failed attempts.** Mean errors in those replays, in points:

| Level | Error | Why it was not kept |
|---|---|---|
| Weighted mean, with the f lowest and f highest values clipped | +6 to +16 | The f lowest holdouts have most of the difficult frauds |
| Weighted mean without clipping | +3 to +9 | Liars can move it without regard to the honest range, and it is still too high |

No estimator removes the sampling error of 33 frauds, which is about 7 points.

**Fix.** The status has `has_few_frauds` while all known holdouts together have fewer than 100 frauds. The f largest count only as much as the next,
so liars cannot clear it. `volary status` and the dashboard then give the reason instead of a figure, and the AUPRC metrics are NaN. A figure is a sum of
changes, so larger holdouts do not correct it. The flag therefore stays until the figure is within 10 points of their level, or until a reset.

**Limits.** The JSON status keeps its `auprc` values beside the flag, since clients of release 0.6.0 require them. Those clients still show them.
In synthetic consortia with 100 to 200 frauds, the largest error of the level in 25 draws was 7 to 14 points.

**Cost.** Small consortia see no AUPRC by version. The stored state and the status gain one optional field.

**Tests.** `tests/evaluation/test_few_frauds.py`, and the tests on few frauds in `tests/operations/test_best_version.py` and `test_dashboard.py`.
