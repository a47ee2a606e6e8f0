# The noise of large state entries displaced small ones

- **Found by** an independent tester of the SDK's fixes (a model). With BatchNorm on the inputs and in four hidden layers, input means of 0.02 stopped at
  0.015 to 0.018, and the export's balanced accuracy was 0.72 instead of 0.98.
- **Cause.** State tensors get a quarter of an update's entries, chosen by magnitude. They have no residual, and the hidden statistics' noise never shrinks.
- **Fix.** If the changed entries exceed that share, half of it goes to the largest. The other half is a window that moves with the head's version, so that the
  updates of one buffer carry the same entries: the rule moves none that f or fewer carry.
- **Not chosen.** Random entries, which too few updates of a buffer share. Dividing a mean by its deviation, which covers only BatchNorm.
- **Test.** `tests/trainer/test_state_selection.py`.
