# The trigger searches ignored the time limit of a call

**Found by** an independent tester of the SDK (a model).

**Symptom.** With a score function that takes 20 ms per record, every trainer spent 73 s in one `synchronize()`, and no version committed
meanwhile. The limit is about 5 s.

**Cause.** Only the scoring of the holdout was resumable. The searches then scored some thousand altered records in the same call. A batch of
4,096 records was not divisible either. And a loop that submits after a fixed number of steps would have spent all of the time before its
next update, even in short calls.

**Fix.** The whole evaluation is a generator that yields after each call of the score function. Batches start at 4 records, and double while
they take under half a second. A fixed cost per call raises that target, since smaller batches would only multiply it. After a call that
reaches the limit, the evaluation pauses for 5 s. An evaluation that outlasts a change of the holdout's columns installs no triggers.

**Rejected.** Skipping or shrinking the searches for slow models would silently remove the backdoor alarm.

**Cost.** An evaluation of over 5 s takes twice as long to report. Each holdout needs ten small batches to reach the full size.

**Tests.** `tests/evaluation/test_time_limit.py`, and `test_call_whose_time_is_exhausted_scores_at_most_one_batch`.
