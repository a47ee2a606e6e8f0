# `flush(timeout)` did not return during a download

**Found by** an independent tester of the SDK (a model).

**Symptom.** After a rollback at 2 Mbit/s, `flush(timeout=2)` returned after 40 s. The tester also saw that a call that
was repeated after `UnavailableError` failed at once, so a retry loop spun.

**Cause.** The timeout applied to each wait for an outcome, and not to the waits for the model. An outage was measured
from its start, however often it had been reported.

**Fix.** One deadline covers every wait of the call. After an `UnavailableError`, `timeout_seconds` starts again.

**Cost.** `flush` can return None for an update that was merged. A second call returns its outcome.

**Test.** `tests/trainer/test_waits.py`.
