# The broadcast check was off for PyTorch's default backend

**Found by** an independent tester of the clients (a model).

**Symptom.** After `init_process_group()` without a backend, or with `"cpu:gloo"`, a loop without a broadcast diverged with no error.

**Cause.** The check compared the backend's name, as the program spelled it, with `gloo` and `nccl`.

**Fix.** It reads the backend and the counter of each device type. Only gloo was run.

**Test.** `test_training_without_a_broadcast_is_refused` in `tests/trainer/test_distributed_ranks.py`.
