# Replacing a running trainer's key file ended it

**Found by** an independent tester of the SDK (a model), by reading.

**Symptom.** Between the replacement of the key and that of the certificate, the next holdout report ended the trainer
with an `InputError`.

**Cause.** Each report read both files again.

**Fix.** They are read once when the trainer starts, as for its connections.

**Cost.** None.

**Test.** `tests/trainer/test_key_replacement.py`.
