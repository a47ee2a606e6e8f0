# A damaged `record` stopped the trainer with a wrong cause

**Found by** an independent tester of trainer restarts (a model).

**Symptom.** After one flipped bit in `record`, every start failed with "belongs to another consortium", named another member, or
was refused with `signature_invalid`.

**Cause.** The file had no checksum, so any damage that left valid MessagePack was read as content. That included the bound on the
versions that earlier processes had loaded.

**Fix.** The file ends with the hash of its other bytes, in a last field that earlier releases ignore. A record that does not decode,
does not match its hash or has unreadable blocks is ignored with a warning. The trainer then starts as in a new directory, and waits for the head.
It keeps its model and its outbox. A record of 0.6.0 has no hash until its first change, so an error about its owner also names damage as a cause.

**Cost.** With the record, the trainer loses its unsubmitted work, whose age it no longer knows, its last signed head, and the replicas that
it learned from rosters. It needs one current replica in `replica_urls`.

**Test.** The tests of the record in `tests/trainer/test_damaged_files.py`.
