# `volary train` sent work from before a rollback after it

**Found by** an independent tester of the SDK (a model).

**Symptom.** A rollback arrived in the middle of an update. The next merged update changed the weights of a column that
only the withdrawn data had, by a quarter as much as an update from that data.

**Cause.** The regularizer withholds 90% of the mean step until the update ends. The SDK discarded the work in the
parameters, and the loop then added the withheld steps. Adam's first moment holds earlier work in the same way.

**Fix.** `discard_count` tells a loop that the SDK has discarded work, for whatever reason. The reference loop checks it
after each `synchronize()`, and clears the withheld steps, the mean step and Adam's moments.

**Cost.** The drift correction needs about three updates to warm up again after a discard.

**Test.** `tests/fraud/test_rollback.py`, with SGD and Adam, for a rollback inside an update and between two.
