# Replicas sent updates to a revoked replica certificate

- **Found by** an independent tester of the HTTP API (a model). After `revoke --old-certificates`, the process with the old key received 4 of
  4 new payloads, and counted towards their majority.
- **Cause and fix.** Those of [the unchecked peer](replica-did-not-check-its-peer.md). The check runs for each request, so it also ends the use
  of connections that were opened before the revocation.
- **Test.** `test_open_connection_is_not_used_after_its_certificate_is_revoked` in `tests/store/test_peer_calls.py`.
