# A malformed replica URL crashed clients

**Found by** an independent tester of the administration commands (a model).

**Symptom.** A doubled dot, an unclosed `[` or a port above 65535 in `replica_urls` gave a traceback that named no key.
The same host name in a roster ended every trainer that tried that replica.

**Cause.** `StoreClient` checked only the scheme, and the transport did not expect the resolver's `UnicodeError`.

**Fix.** `replica_urls` goes through `parse_url`, with 443 as the default port. A URL from a stored roster cannot be
refused, so the transport treats it as an unreachable replica.

**Cost.** A configuration with one malformed URL among valid ones no longer loads until that URL is removed.

**Test.** `tests/client/test_urls.py`.
