# A private trainer exited on an unusable file, hid it, or refused a late bank's policy

**Found by** an independent tester of evaluation and privacy (a model), on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A running `volary train` that had left out an invalid file exited when the admin required privacy | The private loop treated the adoption as a start | It leaves the file out if the process was already running |
| The health showed no problem during a lifetime, although a file was left out | The pause and the refresh overwrote each other's report | The loop derives the report from both states |
| A file was never read after a temporary read error | The error was cached with the file's revision | Failed files are read again every minute, as without a policy |
| A bank that joined after the first lifetime could not set the documented own policy, once its trainer had run | Claims during the pause had pinned the roster's policy | The ledger records whether a claim was within a lifetime. A ledger of 0.8.0 counts as spent |

**Tests.** `test_adopted_policy_leaves_out_an_invalid_file_and_reports_it_after_a_pause`, `test_file_is_read_again_after_a_temporary_error` and `test_policy_can_be_replaced_after_claims_outside_its_lifetimes`.
