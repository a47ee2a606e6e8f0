# A version that ruins one bank became the best (partly open)

**Found by** [a model's search for attacks](../independent-search.md).

**Symptom.** Under [`false_positives`](attackers-outvote-one-bank.md), pooled AUPRC falls by up to 34 points. No alarm starts, and
`export --best` returns one of the last versions.

**Cause.** All of one bank's scores rise together, so no holdout's own ranking changes. The bank has f trainers or fewer, so whatever they
report could be a lie.

**Fix.** Two observations must coincide, since each also occurs without harm.

| Observation | Alone, it could be |
|---|---|
| A claim: one trainer has 10% of its legitimate records, and at least 16 more than four per fraud, above the median score from which the trainers' precision is 50% | A liar |
| A cause: at half of the trainers, a category that they lack turns 10% more of their legitimate records into alerts than at the first evaluation | True evidence of fraud at other banks |

True evidence causes no claim, because the banks that have it also have its frauds. A claim lasts until that trainer reports again or is
revoked. Both together make a version suspect. The `regression` alarm then withdraws the best versions since the cause appeared, among the last
eight evaluations. Training is unchanged.

A holdout without fraud used to send no report. One of 15 attacked runs had such a victim, and its best version was still 14.6 points low. Such
trainers now report the claim's score alone, and that run is 0.5 points low. The simulator's trainers do not; the replays added those reports.

True AUPRC in replayed simulations of 100 trainers on `payments`, on seeds that were not used to choose the method. Three attacks run from the
start, and three from 40% of the run. Concealing attackers also send false reports.

| Seed | 2421 | 2422 | 2423 | 2424 | 2425 | 2426 |
|---|---|---|---|---|---|---|
| Highest of any version | 55.8 | 44.5 | 54.0 | 59.9 | 56.7 | 51.2 |
| The best version, before | 28.6 | 24.4 | 48.0 | 56.3 | 44.1 | 41.4 |
| After | 55.4 | 44.5 | 52.6 | 56.3 | 56.5 | 50.7 |
| After, with concealing attackers | 55.4 | 43.6 | 52.6 | 56.3 | 56.5 | 50.7 |

Thirteen honest runs (`payments`, `issuers`, `clusters`, ULB; 24 and 100 trainers) had no claim and no alarm. They had no alarm with f false
claims either. Real trainers with a channel of 30% fraud, at two or four of seven banks or at two that join later, raised no alarm.

**Failed attempts.** The cause alone froze the best version of those honest consortia. Measuring the cause at the claim's threshold confirmed
it late, and the best version was up to 12 points low. Without the withdrawal it was up to 7 points low.

**Still open.**

- Harm below the claim's threshold is not found, as on seed 2424.
- Nor is harm through numbers or a column of many categories, in which other trainers cannot tell a bank's values from new ones.
- Where honest training has learned a foreign category, one liar can raise the alarm. The reports then equal those of a true attack.
  `reset-evaluation` accepts the category.

**Cost.** Up to 3,000 more scored records per evaluation. Three optional fields in the report and one in the state, which release 0.6.0
ignores. The check needs upgraded replicas, 2f + 1 upgraded trainers and an upgraded victim. A replica of 0.6.0 refuses a report without
frauds, which the trainer logs, and gets none from its peers.

**Tests.** `tests/evaluation/test_foreign_categories.py` and `test_fraud_free_reports.py`. The last two open cases are expected to fail.
