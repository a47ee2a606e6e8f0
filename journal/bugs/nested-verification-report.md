# One verification report disabled status, metrics and audit

- **Found by** an independent tester of the HTTP API (a model). An aggregator's report had an unknown field of 970 nested arrays.
- **Cause.** The store saves a report as it was signed. msgspec skips an unknown field recursively, so the report decoded in the request's
  handler and hit the recursion limit in the deeper stack of every reader. A roster could do the same.
- **Fix.** A report with an unknown field does not decode anywhere, so the store refuses it. One that release 0.6.0 saved counts as absent, and its
  member's next report replaces it. The store also refuses a new roster with an unknown field. Readers of rosters stay tolerant.
- **Failed attempt.** A limit on the depth of the untyped value. A repeated map key hides the nested value from it, and a map as a key raises
  `TypeError`.
- **Tests.** `tests/store/test_nested_objects.py`.
