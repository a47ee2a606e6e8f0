# After a rollback, a lagging trainer first downloaded the undone deltas

**Found by** an independent tester of the clients (a model).

**Symptom.** A 2 Mbit/s trainer was catching up after a partition when the admin rolled back to a version in its history. Commits that needed it waited
until it had downloaded every undone delta.

**Cause.** A route was always followed to the head from which it was planned.

**Fix.** After each delta the trainer checks for a newer rollback, and then plans again, from its history if that holds the version.

**Cost.** The deltas that were in flight are requested again if the new route needs them.

**Test.** `tests/trainer/test_rollback_during_download.py`.
