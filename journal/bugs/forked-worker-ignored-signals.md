# A process pool in a score function could hang the trainer

**Found by** an independent tester of the clients (a model). No release has the bug.

**Symptom.** A program with a SIGTERM handler used `multiprocessing.Pool` in its score function, and hung when the pool was closed.

**Cause.** Signal handlers are postponed during scoring. The forked workers inherited that, but never leave the block, so they ignored the pool's SIGTERM.

**Fix.** Only the process that entered the block postpones a handler.

**Test.** `test_child_that_is_forked_inside_the_block_runs_its_handler_at_once` in `tests/trainer/test_signal_handlers.py`.
