# Statistics of the first batch passed the check of independent records

**Found by** an independent tester of the SDK's fixes (a model), on real processes.

**Symptom.** A module took its input scale from its first batch. With a bound of 1 and noise of 51, one more record moved the head's sum from 2,973 to 6.

**Cause.** `IndependenceCheck` repeated the call with the state that the real call had already fixed.

**Fix.** It copies each layer's buffers and attributes before the call, and starts the repetitions from that copy. One repetition follows a call in which the compared record is altered too, for a
first batch of one record. A refusal is permanent, since the module keeps the statistics.

**Open.** Statistics from a call before the first private batch, or inside an attribute of a class of its own.

**Cost.** Six forward passes for each step instead of four, and five copies of the buffers.

**Tests.** `test_statistics_of_the_first_batch_stay_refused`, and the `first_batch` cases of `tests/privacy/test_private_work.py`.
