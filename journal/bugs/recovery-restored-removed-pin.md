# `store recover` restored a pin that another admin had removed

- **Found by** an independent tester of the recovery fixes (a model). The command called it a lost pin.
- **Cause.** The ledger held only the current pins, so an unpin by another admin looked like a loss.
- **Fix.** The ledger counts the unpins of each version, and an admin saves that count with a pin. A higher count means a later unpin.
  A set of unpinned versions would not do: a pin that was lost after an earlier unpin must be restored.
- **What remains.** The pin returns if the unpin was lost too, went through a replica of 0.6.0, or is older than the last 256 unpinned versions.
- **Cost.** One ledger key, one field of the status, and one more request by `volary pin`.
- **Tests.** `test_recovery_does_not_restore_a_pin_that_another_admin_removed`, `test_pin_that_was_lost_after_an_earlier_unpin_is_restored`.
