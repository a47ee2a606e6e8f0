# A replica did not check which peer answered

- **Found by** an independent tester of the deployment (a model), with a wrong hosts file. One disk counted as a majority, three intact
  updates were rejected as `payload_unavailable`, and a dead replica was reported as `ready`.
- **Cause.** `Peers` verified only the name that every replica's certificate carries. Each response counted as a copy, a "not found" or a
  health report of the member whose URL was called.
- **Fix.** `Peers` uses the clients' `Transport`, which compares the server's fingerprint with a given list before it sends anything, also
  on a pooled connection. The list is that member's entry in the current roster. A successor's replica has the same certificate, so each
  request also names its `chain_id`, and the server refuses another. A mismatch counts as unreachable, and is logged once.
- **Exception.** The search for a newer roster accepts any replica certificate, since a returning replica may know none of the current ones.
  It sends no data, and checks the admin's signature on the answer.
- **Cost.** None in availability: the server already required the caller to be in its roster. Release 0.6.0 ignores the new query field.
- **Test.** `test_only_the_listed_certificate_of_the_same_chain_answers_for_a_peer` in `tests/store/test_peer_calls.py`.
