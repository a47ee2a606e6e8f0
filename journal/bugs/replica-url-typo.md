# A typo in a new replica's URL crashed every replica

- **Found by** an independent tester of the operator's tools (a model), with `https://store..localhost:PORT`. The roster was saved, so each
  restart crashed again.
- **Cause.** Nothing checked the labels of a host name. Resolving one with an empty label raises `UnicodeError`, which the peer calls did not
  catch.
- **Fix.** `parse_url` requires that the host encodes as IDNA, so `add` refuses it. The store refuses a roster that introduces such a URL. A peer
  call turns the error into `UnavailableError`, so a store that already holds the roster starts, and `revoke` repairs it.
- **Not chosen.** The same check in `check_roster`: audits validate every past roster, and would fail for ever on a repaired store.
- **Tests.** `tests/identity/test_untrusted_input.py` and `tests/store/test_peer_calls.py`.
