# A witness of an earlier loss withdrew every version up to the next loss

- **Found by** an independent tester of the upgrade (a model). A trainer had missed a recovery by 0.6.0, and returned after a second one.
  The lost range grew from 39–42 to 7–42, with a pin that had survived both.
- **Cause.** A recorded loss was one range, and each witness extended it.
- **Fix.** Lost numbers below that range are recorded as separate ranges. A witness above it still extends it, since it may be of the same history.
- **Test.** `test_witness_of_an_earlier_loss_withdraws_no_version_between_the_losses`.
