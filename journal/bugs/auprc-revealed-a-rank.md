# An exact AUPRC revealed the rank of a held-out fraud

**Found by** a model, which checked every report field after [reported scores had revealed records](ruined-version-became-best.md).

| Field | Since | Dependence on one record |
|---|---|---|
| `holdout_id` | 0.6.0 | A 48-bit hash of all records. Testing a guess needs all the others |
| `fraud_count` | 0.6.0 | A count |
| `auprc` | 0.6.0 | With one fraud, its exact rank in each version. With a few, the ranks can be enumerated |
| `earlier_auprcs` | 0.7.0 | The same, for up to three earlier versions |
| `trigger_loss` | 0.6.0 | A recall on at most 24 frauds, minus an exact function of the correlation of all scores |

**Symptom.** Six real SDK trainers trained a logistic regression with 8 features, and five holdouts had one fraud. From 60 reports, the public
versions and the distribution of the records, a linear solver estimated that fraud's features. Its error was 0.25 to 1.3 standard deviations,
and 0.6 on average. A guess without reports has an error of 1. No record was recovered exactly.

**Cause.** A rank among thousands of legitimate records approximates the score, so each report was a noisy equation in the record's values.

**Fix.** AUPRC is rounded to a multiple of 1 / (16 × `fraud_count`). A single fraud's ranks above 31 then all give 0. On the same versions, the
solver's mean error over 20,000 simulated frauds rose from 0.59 to 0.97. The correlation's term in `trigger_loss` is rounded to 0.01 as a
precaution; no record was solved from it.

**What remains.** Ranks near the top are what AUPRC measures, so they still show. For the 4% of those frauds whose rounded figure ever
changed, the error was 0.85. This is no formal guarantee, and no stronger solver was tried. Trainers of release 0.6.0 send exact figures.

**Cost.** A rounding error of at most 1 / (32 × `fraud_count`), far below the sampling error. In eight ULB replays, the best version was up to 1.6
points below the true best, instead of 1.2. In 56 further replays, with about two frauds per holdout, it was over 6 points low in 17 instead
of 16. The rate of [alarms](missed-and-false-alarms.md#honest-reports-miss-a-fall-of-3-points-open) is unchanged. No format changes.

**Test.** `tests/evaluation/test_report_privacy.py`.
