# `compare` ranked missing current scores last

**Found by** an independent tester of the reports (a model), in release 0.8.0.

**Symptom.** With half of `--score-column` null, its AUPRC was 0.25 instead of 0.46, so a baseline of 0.40 seemed to beat it. Nothing warned.

**Cause.** NaN counted as the lowest score.

**Fix.** Every model is compared on the records that have a score, with a warning. It is an error if those lack a class.

**Test.** `test_all_models_are_compared_on_the_records_that_have_a_current_score` in `tests/fraud/test_adaptation.py`.
