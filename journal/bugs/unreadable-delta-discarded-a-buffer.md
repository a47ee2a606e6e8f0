# A recovery discarded a sealed buffer because of a read error

**Found by** the lead developer (a model), as a lead that the test reproduced. It was a regression of the fix for a
[blocked recovery](sealed-buffer-blocked-the-recovery.md).

**Symptom.** During a recovery, the delta of a sealed buffer's parent gave `EIO`, and its payloads were gone. The buffer was discarded, although the delta was intact.

**Cause.** The committer tried to recompute the unreadable delta, and took the error for a destroyed payload as one for a destroyed delta.

**Fix.** A recomputation that lacks an input raises the error of the delta's own read.

**Cost.** The recovery waits until the file is readable, restored or deleted.

**Test.** `test_recovery_keeps_a_sealed_buffer_whose_step_needs_an_unreadable_delta` in `tests/store/test_transient_read_errors.py`.
