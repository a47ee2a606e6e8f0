# A sealed buffer blocked the recovery for ever

**Found by** the lead developer (a model), in one run of an independent tester's script for "Lost majority". The next six runs passed, since the trigger is a race.

**Symptom.** After `store recover`, the head stayed at version 48 of 53, the deltas from 40 on were incomplete, and every read and `rollback` got "the store is recovering".

**Cause,** inferred from that run's status and reproduced in the test. The survivor's log held a seal, and its disk some of that buffer's payloads. A step with updates reads its parent's delta,
which was on no disk and could not be recomputed. A rollback replaces such a seal, but is refused until the lost numbers are skipped, and skipping waited for the seal.

**Fix.** During a recovery, a buffer whose parent's delta is destroyed is discarded. Its updates are rejected as `buffer_discarded`.

**Test.** `test_recovery_discards_a_sealed_buffer_whose_step_needs_a_destroyed_delta` in `tests/store/test_lost_blobs.py`.
