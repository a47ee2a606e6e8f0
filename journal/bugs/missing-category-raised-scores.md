# A missing category raises the scores (open)

**Found by** earlier tests of this project (by a model), which left it as a known issue.

**Symptom.** If an informative category that was never missing is missing or unseen, the mean score is about 1.25 above that of a model which never had the column.

**Cause.** Such a value reads an untrained embedding row. Training shows the model an empty embedding only by hiding a category, which a common one is in 1 of 255 records.

**Failed attempt.** Hiding every category in at least 1 of 30 or 1 of 10 records left 0.6 to 0.7 on two seeds, against the tests' limit of 0.1. It would also change every training run, so it was not merged.

**Test.** `test_missing_or_unseen_main_category_scores_like_a_model_that_never_had_it` in `tests/fraud/test_warm_start.py` is expected to fail.
