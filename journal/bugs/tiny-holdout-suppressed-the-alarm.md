# One tiny holdout suppressed the `regression` alarm

**Found by** an independent tester of the evaluation (a model).

**Symptom.** Among seven trainers with f = 2, one held out a single fraud and the others 500. A fall of 6 points raised no alarm.

**Cause.** With few trainers the cap makes all weights equal. The single fraud then dominated the estimated noise, and raised the threshold from 1.5 to 6.5 points, although the mean clips that value.

**Fix.** The f largest variances count only as much as the next. So f false reports cannot raise the threshold by claiming tiny holdouts either.

**Cost.** Thresholds above the floor of 1.5 points are somewhat lower.

**Test.** `test_tiny_holdout_does_not_suppress_an_alarm` in `tests/evaluation/test_present_banks.py`.
