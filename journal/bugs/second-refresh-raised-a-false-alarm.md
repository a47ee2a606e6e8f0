# A second data refresh raised a lasting false regression alarm

- **Found by** an independent tester of the clients (a model). Four banks got corrected labels, and soon restarted on new records. Every holdout
  gave about 0.90, but the status showed a fall to 0.64, and no later version became the best. One run of 0.6.0 had no alarm.
- **Cause.** A new anchor is clamped to within 10 points of the trainers' mean AUPRC, but the earlier figures stayed on the old scale. A holdout
  that was based on one of them read an upward clamp as a fall. A downward clamp hid a true fall. The baselines of trainers that missed the
  anchor's evaluation had the same error.
- **Fix.** The [shift after a refresh](refresh-kept-the-old-level.md) already avoids the clamp in the tester's script. It does not cover a level error
  from holdouts with few frauds, from new banks or from 0.6.0. The part of a clamp that the previous anchor needs too now shifts all figures.
- **Rejected.** Shifting by the whole clamp. The clamp also corrects gains that the robust mean clipped. The earlier figures are then accurate,
  and shifting them hid a fall of 20 points.
- **Cost.** After such a clamp, the figure of an earlier version is an estimate on the new scale.
- **Tests.** `tests/evaluation/test_refresh_level.py`.

Each cell counts 1,000 synthetic report sequences of 5 to 7 banks with f = 1, before and after this fix. They have two refreshes (staggered in
half of them), a late bank and missing reports. A third start with few frauds.

| Fault | Honest reports | One liar, who reports 0 or 1 |
|---|---|---|
| False alarm | 21, now 0 | 23, now 13 |
| No active alarm after a fall of 6 points | 10, now 0 | 9, now 5 |

## Open at that time

If banks differ widely in AUPRC, a liar can move their mean during a true gain, and so cause a clamp. If honest banks then base new holdouts on
a version from before it, an alarm can be false or missed. Shifting by the whole clamp prevents that, but one bank's true large gain gives the same
reports. One of the 13 false alarms is in a sequence that had none before, although the fix cut its error of scale from 25 to 20 points.
`volary reset-evaluation` ends a false alarm. The test file has this case as an expected failure.

**Resolved** by [pairs with the best version](../federated-evaluation.md#pairs-with-the-best-version), which removed the baselines, the clamp and the shifts.
The cases are now in `tests/evaluation/test_figures.py`.
