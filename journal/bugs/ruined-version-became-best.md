# A version that ruins one bank can become the best (open)

**Found by** [a model's search for attacks](../independent-search.md).

**Symptom.** Under [`false_positives`](attackers-outvote-one-bank.md), pooled AUPRC fell by up to 34 points. No alarm started, and
`export --best` returned one of the last versions. The aggregation rule now bounds that attack, but the evaluation still cannot see such harm.

**Cause.** All of one bank's scores rise together, so no holdout's own ranking changes. The bank has f trainers or fewer, so whatever they
report could be a lie.

**Attempt, undone.** Two observations together raised `regression`, and withdrew the best versions since the cause had appeared.

| Observation | Alone, it could be |
|---|---|
| A claim: one trainer has 10% of its legitimate records, and at least 16 more than four per fraud, above the median score from which the trainers' precision is 50% | A liar |
| A cause: at half of the trainers, a category that they lack turns 10% more of their legitimate records into alerts than at the first evaluation | True evidence of fraud at other banks |

Reports had two scores and a rate for this, and trainers without held-out fraud reported too. The table has the true AUPRC in replayed
simulations of 100 trainers on `payments`, before the rule's bound, on seeds that were not used to choose the method.

| Seed | 2421 | 2422 | 2423 | 2424 | 2425 | 2426 |
|---|---|---|---|---|---|---|
| Highest of any version | 55.8 | 44.5 | 54.0 | 59.9 | 56.7 | 51.2 |
| The best version, without the check | 28.6 | 24.4 | 48.0 | 56.3 | 44.1 | 41.4 |
| With it | 55.4 | 44.5 | 52.6 | 56.3 | 56.5 | 50.7 |

Thirteen honest simulations had no claim. An independent tester of the alarms (a model) then found four faults on real processes.
Two of them need no attacker, so they were worse than the bug.

| Fault | Observed | Cause |
|---|---|---|
| Reports revealed held-out records | From 8 reports and the public versions, a replica solved every field of a fraud record under `volary train` | Each reported score was that of one record, often the same in many versions. Each report was thus an exact equation in its values |
| Honest banks raised the alarm | In 3 of 4 runs, after two banks with a riskier channel had joined. The best version fell back, and stayed 6.5 points below the head | With many easy frauds, cumulative precision is 50% far down the ranking, where a correct model has many false alerts. The claim was not tied to the cause |
| One liar froze the best version, with no alarm | The best version was 20 to 23 points below the head | One claim made a version suspect. A claim in every second evaluation kept the counter above 0 and below 3 |
| One true category disabled the check | An attack went unnoticed, and cost the best version 13 to 20 points | The cause was a maximum over all categories, and could not rise once one was near 1 |

**Other failed attempts.** The cause alone froze the best version of honest consortia. Measuring the cause at the claim's threshold confirmed
it late, and the best version was up to 12 points low. Without the withdrawal it was up to 7 points low.

**Without the check.** The same six simulations, with the rule's bound. No run raised an alarm. With false reports too, the best version was at
most 0.6 points below the highest. The benchmark's `measure_run` replayed them: 25 banks of four trainers, 30,000 records on average, 600 s. The
last three attacks start at 40% of the run.

| Seed | 2421 | 2422 | 2423 | 2424 | 2425 | 2426 |
|---|---|---|---|---|---|---|
| Highest of any version | 57.4 | 48.1 | 55.1 | 57.2 | 55.0 | 49.3 |
| The best version | 57.1 | 47.7 | 55.1 | 57.2 | 55.0 | 49.3 |
| The best version, with no attacker | 56.8 | 47.0 | 54.6 | 56.8 | 54.3 | 47.8 |

The bound does not cover every such attack. In the tester's run of the fourth fault, one of seven real SDK trainers raises the weight of a category
that one slowly training bank has in all its records. The best version still fell from 37.7 to 16.2, with no alarm. The other three faults are gone.

**For another attempt.** No report may hold a score, a quantile or any other smooth function of a few records. Rounding only delays the
solver, since reports never end. A condition that one trainer can meet must not block the best version. Where honest training has learned a
foreign category, one liar's reports equal those of a true victim.

**Test.** `test_version_that_alerts_on_all_records_of_one_bank_raises_an_alarm_and_is_not_the_best` in
`tests/evaluation/test_foreign_categories.py` is expected to fail.
