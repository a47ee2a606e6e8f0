# `volary train` could not restart once all founders were replaced

**Found by** an independent tester of the SDK's fixes (a model).

**Symptom.** A running `volary train` followed the replacement of all three replicas. After a restart it tried only the old URLs, and exited after 60 s.

**Cause.** It reads the model's specification from the store before it creates its `Trainer`, and that client knew only `replica_urls`.
The [same fix for other commands](commands-lost-moved-replicas.md) had missed it. No other client is created from a trainer's file.

**Fix.** That client gets the trainer's saved replica list, so it also avoids removed replicas and revoked certificates.

**Cost.** None.

**Test.** `tests/fraud/test_moved_store.py`.
