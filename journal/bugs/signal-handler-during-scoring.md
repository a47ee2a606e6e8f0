# A signal handler that called the SDK during scoring turned a version into work

- **Found by** an independent tester of the SDK's fixes (a model). It was a regression of the fix for Ctrl-C after scoring.
- **Cause.** The copy of the user's parameters had moved into one attribute, so that a later call could finish an interrupted restore. A nested call
  restored and cleared it, and the outer block then loaded further versions with nothing left to restore.
- **Fix.** Signal handlers, now also those of SIGUSR1 and SIGUSR2, wait until the parameters are restored.
- **Also found,** by reading: a postponed handler that raised cancelled the other postponed ones. All of them now run.
- **Cost.** Ctrl-C waits for up to one scoring call, about 5 s.
- **Test.** `tests/trainer/test_signal_handlers.py`.
