# A short outage ended a call whose transfer was progressing

**Found by** an independent tester of the clients (a model).

**Symptom.** Six trainers shared 2 Mbit/s, and the link was down for 30 s. Half a minute after it returned, `synchronize()` raised "gave up after 60 s".

**Cause.** An outage of a download or an upload lasted until a whole blob or update had been transferred, which takes longer than that on such a link.

**Fix.** Only an outage of the polls is measured up to the present. Any other is measured up to its last failure, and ends when the polls succeed again.

**Cost.** If polls succeed while a transfer keeps failing, the error comes up to one attempt, usually 12 s, after `timeout_seconds`.

**Test.** The last two tests of `tests/trainer/test_waits.py`.
