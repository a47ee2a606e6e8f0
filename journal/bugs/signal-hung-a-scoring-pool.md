# One Ctrl-C hung a trainer whose score function used worker processes

**Found by** an independent tester of the clients (a model). No release has the bug.

**Symptom.** SIGINT or SIGTERM reached the process group while the score function waited for a `multiprocessing.Pool`. The trainer never exited, so systemd
would have killed it with its unsubmitted work.

**Cause.** The workers ended at once and their tasks were lost. The trainer's handler was [postponed](signal-handler-during-scoring.md) until the call returned,
and the limit of 10 s was checked only at a second signal.

**Fix.** A timer repeats the signal after 10 s, which aborts the score function with an exception. The parameters are restored, and the handler then runs.

**Rejected design.** Running the handler inside the score function would let one that calls the SDK turn the scored version into work again.

**Cost.** Such a trainer exits after 10 s, against 1 s in 0.6.0. If the handler does not exit, the aborted version gets no report.

**Test.** `test_one_signal_ends_a_score_function_that_hangs` in `tests/trainer/test_signal_handlers.py`.
