# The test of a second store with a higher term fails under heavy overload

**Outcome.** The test let two Raft histories of one cluster ID exchange messages, and raced the supervisors' timers against that. Under the [start gate](../start-gate.md) the second history does not form. `test_reverted_and_revoked_replica_form_no_second_store` runs the same schedule and has no such race. The rest of this entry describes the earlier state.

- **Found by** repeated runs of `tests/store/` with more workers than cores.
- **Symptom.** `test_intact_majority_keeps_its_log_and_receives_the_loss_report[False]` timed out once in about ten such runs. With twelve
  copies on six cores it passed 12 times, but its case with a compacted log failed 10 of 12: nine timeouts, and once the intact member had
  the second store's keys.
- **Cause.** Not confirmed. etcd was stopped several times in every such run. A member without a quorum
  [can lose its log](second-store-with-higher-term.md), which is a known issue and would explain the last failure.
- **Attempt.** A barrier between the test's leadership transfers gave 9 timeouts of 12 under the same load, and about as many stops. It was
  not merged.
