# `store recover` omitted a lost rollback that the store had accepted

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The admin's link failed after the store had accepted a rollback, and the command said that it was accepted. A restore lost it, and nothing reported that.

**Cause.** The command saved the rollback in its change log only after it had seen the commit.

**Fix.** It saves it as soon as the store answers the request.

**Test.** `test_lost_rollback_is_reported_although_its_command_failed_after_the_acceptance` in `tests/operations/test_recovery.py`.
