# A relay could exhaust another trainer's memory

**Found by** an independent tester of access control (a model).

**Symptom.** A relay sent responses on an idle connection, and its peer grew by 1 GB in 4 s.

**Cause.** aiohttp parses and queues every response on a pooled connection, whether or not a request is outstanding.

**Fix.** The client's protocol accepts one response per request, and aborts the connection at any other.

**Cost.** None: no server of the product sends an informational response.

**Test.** `test_unsolicited_response_closes_the_connection` in `tests/client/test_transport.py`.
