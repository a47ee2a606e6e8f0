# Stopping a job with DataLoader workers lost its unsubmitted work

**Found by** an independent tester of the clients (a model), with a PyTorch trainer and a real store. Release 0.6.0 has it too.

**Symptom.** After SIGTERM to every process of a job with persistent workers, 9 of 30 trainers saved no `residual`. No acknowledged update was lost.

**Cause.** The workers died while the `with` block was ending. PyTorch's handler of SIGCHLD then raised inside `Trainer.__exit__`, which postponed
only the handlers of other signals.

**Fix.** That handler is postponed too, except while a score function runs, which may need it to notice a dead worker of its own. If a handler raises
while `__exit__` is installing the postponement, the trainer is still closed and its work saved. The tester's script then lost nothing in 90 stops.

**First fix.** It nested two postponements, so a repeated signal no longer ended an exit that hangs. An independent tester of the fix (a model) showed that,
and `test_repeated_signal_interrupts_the_end_of_the_block` covers it.

**Limit.** Python can run a handler at the first instruction of any `__exit__`, before that can guard against it.

**Tests.** `test_worker_that_dies_while_the_block_ends_keeps_the_work` in `tests/trainer/test_interruption.py`, and
`test_score_function_learns_of_a_dead_worker_at_once` in `tests/trainer/test_signal_handlers.py`.
