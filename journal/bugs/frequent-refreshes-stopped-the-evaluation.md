# Frequent data refreshes stopped the evaluation silently

- **Found by** an independent tester of the learning and evaluation (a model): one of three banks got a small file every 10 s, and 1 of 8 versions was evaluated.
- **Cause.** A version was skipped unless a quorum had the same holdout as at its previous report. Nothing reported that.
- **Fix.** A new holdout is [measured against an earlier version](refresh-hid-a-change-of-quality.md), so it counts at once. Health has the warning
  `evaluation_stopped` for every other cause.
- **Tests.** `test_every_version_is_evaluated_although_the_holdouts_change_before_each`, and the last test of that file.
