# A short history with a third of its frauds pending counted as final

**Found by** earlier tests of this project (by a model), which left it as a known issue.

**Symptom.** With 150 days of history and a third of the frauds reported 30 days late, all labels counted, so the holdout lacked frauds and probabilities were too low.

**Cause.** Only a deficit of half was evidence of pending labels, since a smaller one can be a real fall.

**Fix.** Late reports cause a deficit in both the last 7 and the last 30 days. At the first start, a quarter in both now suffices, if one is significant at 3.5 deviations. The default period then applies, and a history that is shorter asks for `label_maturity_days`. A running trainer keeps the limit of half, so no quiet month stops it. A fifth is still missed, and an expected failure.

An independent tester (a model) found that a history of under 65 days, which has no 30-day tail, was refused for one busy week. Both tails are now required.

**Cost.** A bank whose fraud rate has really fallen by a quarter for a month must set the key. In 200 simulated histories of 84 days whose rate varies by 15% between fortnights, 72% with 35% late frauds were recognized instead of 14%, and 1.5% with complete labels were refused instead of none. At 30% variation, 16% were refused instead of 5%.

**Test.** `test_short_history_in_which_a_third_of_the_frauds_is_reported_late_has_pending_labels` and its neighbours in `tests/fraud/test_time_split.py`.
