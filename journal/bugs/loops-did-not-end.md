# Flower, Opacus and DDP loops did not end

**Found by** an independent tester of the SDK (a model), on real processes.

**Symptom.** The slowest of five Flower clients, and three of four private loops, still waited after 150 s for a buffer that could not fill. An outage at the last step made `fit()` and `train()` raise before the final checkpoint.
Two ranks with unequal numbers of batches blocked inside `join()`, and so did a call that only rank 0 made.

**Cause.** `flush()` had no timeout in the first two, and the callbacks let `UnavailableError` through. A rank that has joined serves only DDP's collectives, and a reply did not name its call.

**Fix.** All integrations end with `finish_updates`, which has a timeout and turns an outage into a warning. Inside a `Join`, a `DistributedTrainer` call first counts the active ranks with the collective in which a joined rank waits, and raises if one is missing. So does a call that differs from rank 0's.
Ending a Flower client's rounds at the timeout was built first. It would stop every client of a consortium whose buffer takes minutes to fill, so the rounds continue without waiting.
Raising at every call inside a `Join` was built first, and broke loops with equal numbers of batches.
Implementing `Joinable` was not built: a joined rank's hook runs once per batch, and a loop makes a varying number of calls.

**Cost.** One more collective for each call inside a `Join`.

**Tests.** `test_client_returns_if_no_other_fills_the_buffer`, `test_opacus_loop_ends_although_its_last_update_has_no_outcome`, `test_outage_at_the_end_does_not_fail_the_fit` and `test_unequal_calls_raise_and_optimizer_state_stays_equal`.
