# A score function that called DistributedDataParallel aborted the job

**Found by** an independent tester of the clients (a model). Release 0.6.0 has it too.

**Symptom.** With BatchNorm and `lambda x: model(x)[:, 0]` as the score function, the ranks died of a collective mismatch.

**Cause.** The wrapper's forward pass broadcasts buffers. The [earlier fix](holdout-scoring-of-modules.md) avoided that only for the default function.

**Fix.** Scoring clears each wrapper's `require_forward_param_sync`, and restores it afterwards.

A trainer that is given `model.module` cannot reach the wrapper, which stayed a known issue. A global forward hook now finds any wrapper that the scoring thread calls.

**Test.** `check_score_function` in `tests/trainer/test_distributed_ranks.py`.
