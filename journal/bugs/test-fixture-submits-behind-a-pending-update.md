# A test fixture submitted an update while the trainer's previous one was pending

**Found by** repeated runs of `tests/store/` with more workers than cores.

**Symptom.** `test_permanently_unreadable_files_of_a_minority_are_replaced` failed once with `update_pending`.

**Cause.** `Cluster.commit_versions` submits K updates. The test has one more pending, so the store can seal its buffer
before the last of them arrives. That update stays pending, and the store correctly refuses the trainer's next one.

**Fix.** The fixture accepts that refusal, since the pending update counts towards the next buffer. It still waits for
the next version, so an update that is never merged still fails the test. A reviewer (a model) found that too lenient for other
tests, so the refusal is accepted only once another trainer has submitted or the roster has changed. From then on, the fixture
still misses a spurious `update_pending` that it caught before.
