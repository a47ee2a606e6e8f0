# Work that was never submitted or saved

**Found by** a review of the SDK (a model), and listed in the known issues.

**Symptom.** A loop that only called `synchronize()` trained without end, and nothing said that it contributed nothing. An exception in a Hugging Face run lost the unsent work, unless the program called `close()`.

**Cause.** Only `submit()` judged the age of work in the parameters. The framework has no event for an exception.

**Fix.** `synchronize()` raises once the work has been carried over 512 loaded versions, and over 4 S, if `submit()` was never called. Loads are counted instead of version numbers, so a paused process is not refused.
The callback closes itself from `sys.excepthook`; `atexit` runs after the interpreter has stopped accepting work for threads.

**Not changed.** The end of a block saves unsubmitted work without an error, since the next start sends it. Saved work without its `record` is dropped: nothing else shows to which trainer and chain it belongs.

**Tests.** `test_loop_that_trains_and_never_submits_is_refused` and `test_uncaught_exception_saves_the_work`.
