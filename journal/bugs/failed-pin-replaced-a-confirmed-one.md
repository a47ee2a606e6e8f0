# The list of a failed `volary pin` replaced a confirmed pin

**Found by** an independent tester of the admin's signatures (a model), in 2 of 2 runs.

**Symptom.** `pin 3` was refused, and `pin 18` confirmed while an honest replica restarted. A faulty replica gave that one the first command's list. The honest replicas then disagreed for good,
and the next `pin 19` left 3 and 19 everywhere.

**Cause.** Both commands had signed a list with number 1, and a replica kept the first that it saw.

**Fix.** A replica merges the lists of one number: a version is pinned if a list with its highest unpin count pins it. The merge is commutative and idempotent.
The proof in the ledger carries all merged lists, so the existing write-back brings each replica to the same result.

**Rejected.** An order by the admin's time: the failed command can be the later one, and would then replace the confirmed list everywhere. A comparison with the admin's log:
another admin's log lacks the pin, and after a restore the log rightly has pins that the store lacks.

**Limit.** A list with a higher number still replaces a lower one. So the pin is lost if the only honest replica that knows it is stopped during two more changes, which is a second fault.

**Cost.** A faulty replica can make a failed command take effect until the second later change of the pins instead of the first.

**Tests.** `test_list_of_a_failed_command_does_not_replace_the_confirmed_one` and `test_merged_pin_lists_have_every_change_in_any_order` in `tests/store/test_admin_signatures.py`.
