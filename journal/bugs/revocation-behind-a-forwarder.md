# A revoked trainer behind a forwarder never learned of it

**Found by** an independent tester of the clients (a model).

**Symptom.** With one forwarder in `replica_urls` and the roster's addresses blocked, a revoked trainer got
`UnavailableError` for ever instead of `not_a_member`.

**Cause.** A refusal was final only from half of all URLs, which included the blocked fallback URLs.

**Fix.** A fallback URL that the client has never reached, and cannot reach now, is not counted.

**Cost.** Such a client believes its one reachable replica, as a client of a single replica does.

**Test.** `test_refusal_is_final_although_fallback_urls_are_blocked` in `tests/client/test_urls.py`.
