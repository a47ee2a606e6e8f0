# Ctrl-C could deadlock `Trainer.__exit__`

**Found by** an independent tester of the SDK (a model).

**Symptom.** About one SIGINT in 150 left the main thread in `Thread.join` for ever, with nothing saved.

**Cause.** Every `synchronize()` entered a `threading.Condition`. Its `__enter__` is Python code, so a KeyboardInterrupt
could arrive after the lock was acquired and before the `with` block protected it. The background thread needed it to end.

**Fix.** The background thread wakes the user's thread through a `queue.SimpleQueue`, which is C code with no lock to hold.

**Cost.** None.

**Test.** `test_signal_after_each_step_keeps_the_work` in `tests/trainer/test_interruption.py`.
