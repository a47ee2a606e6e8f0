# A lasting share of null labels froze the split

**Found by** an independent tester who did a bank's work (a model), in release 0.8.0.

**Symptom.** From day 150 of 300, 8% of the records had no label. The holdout stayed six months old, `evaluate` left out half of the labelled records, and an adapted model caught none of a pattern with 600 labelled frauds. Nothing warned.

**Cause.** Every record after the share of nulls had risen by 5 points counted as pending, without a limit.

**Fix.** The rule exists because frauds are confirmed before legitimate records, which inflates the fraud rate. It now applies only where that is likely: if the newest records have under half the usual share of legitimate labels,
or for up to 120 days if they have under 80% of it and a fraud rate that is a quarter higher. A delay of over a week beyond the maturity period is the data problem `pending_labels`, and `evaluate` names the day.
`unlabelled_records` and `empty_holdout` cover the other ways in which labels can starve the split. The codes travel in a new field of the trainer's report, since a replica of 0.8.0 refuses an unknown `data_problem`.

**Rejected.** Honouring only the configured period would count a tail that has only confirmed frauds. The fraud rate alone is too noisy at small banks, and a new pattern raises it too.

**Cost.** Pending nulls of up to a fifth of the legitimate records now count as lasting, which raises the holdout's fraud rate by up to a quarter unless `label_maturity_days` covers them.

**Test.** The first three tests of `tests/fraud/test_split_stability.py`.
