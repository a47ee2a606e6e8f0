# The test of a second store with a higher term fails under heavy overload (open)

- **Found by** repeated runs of `tests/store/` with more workers than cores.
- **Symptom.** `test_intact_majority_keeps_its_log_and_receives_the_loss_report[False]` timed out once in about ten such runs. With twelve
  copies on six cores it passed 12 times, but its case with a compacted log failed 10 of 12: nine timeouts, and once the intact member had
  the second store's keys.
- **Cause.** Not confirmed. etcd was stopped several times in every such run. A member without a quorum
  [can lose its log](second-store-with-higher-term.md), which is a known issue and would explain the last failure.
- **Attempt.** A barrier between the test's leadership transfers gave 9 timeouts of 12 under the same load, and about as many stops. It was
  not merged.
