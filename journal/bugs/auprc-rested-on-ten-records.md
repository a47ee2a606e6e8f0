# A large bank's AUPRC rested on about ten legitimate records

**Found by** an independent tester (a model), which compared the reports with scikit-learn.

**Symptom.** At a fraud rate of 0.1%, a trainer reported 0.38 for a true 0.19. The published figure was 4 points too high, and outside its margin.

**Cause.** A trainer scored a uniform sample of 10,000 legitimate records, of which about ten rank among the frauds. The margin covered only false reports.

**Fix.** `evaluation/population.py` scores all held-out legitimate records, and keeps each with probability 4,000 / rank, weighted by the inverse. Later versions use that sample
until the time budget allows another pass. Scoring everything each time was rejected: a bank with 4 million held-out records would miss the store's deadline in every evaluation.
The uniform sample remains for the trigger search. A report states the standard error of its sample, which matters for SDK programs that pass `legitimate_weight`. That error
lowers its weight, widens the alarm thresholds, and enters the margin together with the error of the fraud count.

**Result.** Five banks of 2 to 6 million records: published 0.175 for 0.172, and the trainers within 2 points, against a reference that also has the window's trained half.

With the reference model, 0.1, 1 and 4 million held-out records and one pass for four successive versions, the error against scikit-learn was at most 0.1, 0.2 and 0.7 points. The uniform
sample's was 2.3, 5.3 and 8.8. A pass over 4 million took 4 s.

**Cost.** Up to 2% of a trainer's time, within its scoring budget, and about 32,000 more rows in memory at 4 million. Margins are wider.

**Test.** `tests/evaluation/test_sampling_error.py`.
