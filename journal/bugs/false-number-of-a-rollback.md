# One replica's false number was reported as an accepted rollback

**Found by** an independent tester of the guards' fixes (a model).

**Symptom.** A replica dropped the request and answered 1000. `volary rollback` said that the rollback would commit. It also saved the number, and 2**53 made every later `restore sign` fail.

**Cause.** The number was one replica's unsigned answer.

**Fix.** Two replicas must give it. For the second, the request is a retry, which rebuilds no model. A sole answer counts only if no other replica refuses.

**Not fixed.** An admin who reaches only the lying replica, or lists at most two URLs, still gets its number.

**Cost.** One more request.

**Test.** `test_false_number_of_a_rollback_is_not_returned` in `tests/client/test_false_answers.py`.
