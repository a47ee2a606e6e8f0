# `volary train` ignored SIGTERM during a download

**Found by** an independent tester of the SDK (a model).

**Symptom.** After a rollback at 2 Mbit/s, the process ended only when the whole model had arrived.

**Cause.** The handlers set an event that the SDK's waits never read.

**Fix.** Those waits check `Trainer.stop_event` every second. The handlers are now installed before the first download,
so a trainer that is stopped during it keeps its chunks and its saved work.

**Cost.** None.

**Test.** `test_reference_trainer_stops_during_a_download` in `tests/trainer/test_waits.py`.
