# Repeating `add` or `renew` locked members out

**Found by** independent testers of administration, recovery and the operator's tools (models).

**Symptom.** A repeated `renew` dropped the certificate in use, and the trainer exited. An interrupted `add` could not be
repeated, or ignored a corrected `--url`. Two simultaneous commands, or a repetition in a successor after 7 days, left a
certificate that a roster did not list. An outdated request overwrote the admin's certificate and admitted its revoked key.

**Cause.** Only `NAME.pending` marked finished work, and it was renamed member by member. The roster kept the last two
fingerprints, whichever was in use. Nothing compared a request with the files beside it, and nothing locked them.

**Fix.** A fitting certificate beside the request is used again at any age; a new expiry date keeps its fingerprint. A
fingerprint is dropped only if its certificate never left `NAME.pending`, or if it is the acting admin's unused one.
Commands lock the requests' directories. They refuse a request that does not fit the key or the member beside it, a
certificate that the admin's saved rosters show as revoked, and other URLs than the listed ones.

**Cost.** A renewal that needs a third certificate is refused until `revoke --old-certificates`. More than two
fingerprints would avoid that, but replicas of 0.6.0 refuse such a roster. The request of a revoked key is not recognized
without its certificate beside it, since a roster holds no keys.

**Tests.** `tests/operations/test_enrollment.py`, which interrupts both commands before and after every write, and
`test_both_chains_accept_the_shared_certificates_after_each_command`.
