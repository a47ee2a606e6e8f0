# With a slow resolver, no client or replica could open a connection

**Found by** an independent review of the [connection pool](../control-path.md), before its release.

**Symptom.** With lookups that take 5 s, as when the first name server is down, 0 of 5 consecutive requests reached the server.
With 0.7.0, 4 of 5 did. Forty concurrent requests delayed an unrelated `asyncio.to_thread` by 4.8 s under asyncio's own loop.

**Cause.** The pool called `getaddrinfo` for each connection, inside the request's stall timeout of 2 s. A cancelled request discarded
the result, and left its thread blocked. aiohttp's connector had shared and cached lookups, and no test depended on that.

**Fix.** `client/resolver.py` runs one lookup for each host, which outlives its requests, and keeps a result for 10 s. An IP address
needs no lookup. The same script then gave 4 of 5 connections and no delay.

**Tests.** `tests/client/test_resolver.py`, and `test_lookup_that_outlasts_a_request_*` in `tests/client/test_transport.py`.
