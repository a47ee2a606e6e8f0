# A failed write to a device turned a delta into work

**Found** by reading the rebase. It was not seen in a run.

**Symptom.** If the copy of a rebased tensor to a GPU raised, and the program continued, its next update carried the negated delta.

**Cause.** A rebase changes the array that `read_tensor` returns, and recorded it as the tensor's base before `write_tensor`. On a device that array is a copy.

**Fix.** After a failed write, the tensor is read again. If it differs, its work is dropped.

**Test.** `test_failed_write_to_a_device_does_not_turn_the_delta_into_work` in `tests/trainer/test_accumulator.py`.
