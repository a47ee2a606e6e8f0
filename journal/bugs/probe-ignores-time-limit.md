# The trigger searches ignore the time limit of a call (open)

**Found by** an independent tester of the SDK (a model).

**Symptom.** With a score function that takes 20 ms per record, every trainer spends 73 s in one `synchronize()`, and no version commits
meanwhile. The limit is about 5 s.

**Cause.** Only the scoring of the holdout is resumable. The searches then score some thousand altered records in the same call. The defence's
own search has since added to them.

**Attempts.** None; it was found at the end of this release. Skipping the searches for slow models would silently remove the backdoor alarm, so
they have to become resumable.

**Test.** `test_call_whose_time_is_exhausted_scores_at_most_one_batch` in `tests/evaluation/test_evaluator.py`, which is expected to fail.
