# A flipped bit in a trainer's file gave a false version or a false fork

**Found by** an independent tester of the SDK (a model).

**Symptom.** After one flipped bit in the header of `model`, `synchronize()` returned version 66 at head 2, or every
start raised `ForkError`.

**Cause.** The file's hash covered only the values. `residual` has the same format. The hash of `outbox` covered only
the payload, so a damaged header made an acknowledged update a new one, which would be merged a second time.

**Fix.** The hash of `model` and `residual` includes the header's fields. A `model` of 0.6.0 still opens, since every
position is [compared with the chain](model-file-of-another-consortium.md). An empty file that is named after the update's ID verifies the outbox. A damaged
file is ignored with a warning.

**Cost.** Release 0.6.0 takes the new `model` and `residual` files for damaged, so it downloads the model again.

**Test.** `tests/trainer/test_damaged_files.py` flips a bit in every byte of each header.
