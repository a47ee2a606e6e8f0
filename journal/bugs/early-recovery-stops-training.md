# An early `store recover` stopped training for good

**Found by** an independent tester of the recovery tools (a model).

**Symptom.** Trainers that reconnected after the recovery had seen a version above the head. They waited for it, and it
needed their updates.

**Cause.** The store ignored every witness of an earlier epoch. While halted, it also listed every trainer as silent, so the
admin could not see who had reconnected.

**Fix.** Such a witness extends the lost range and raises the head above it, without a second halt. A witness at a halted
store counts as contact.

**Cost.** Versions that were published under those numbers after the recovery are withdrawn.

**Tests.** `test_witness_after_the_recovery_raises_the_head_without_a_halt` and
`test_halted_store_records_which_trainers_have_reconnected` in `tests/operations/test_recovery.py`.
