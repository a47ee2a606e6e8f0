# Tests started successors on ports that they had not reserved

- **Found by** CI, as an intermittent `UnavailableError` in `test_successors_inherit_the_weight_decay`. The replica's log had
  `bind: address already in use`.
- **Cause.** `--port-offset` shifts a replica's API port, etcd peer port and etcd client port. Seven tests reserved only the first, so
  another test's socket could hold one of the other two. The replica reported that correctly.
- **Fix.** `reserve_port_offset` selects an offset for which it has reserved every port. The walkthrough's test, which had its own code for
  two ports, uses it too. No assertion or timeout changed.
- **Check.** With 17,000 of the 28,232 ephemeral ports held by another process, 4 of the 7 tests failed before the fix, and none in three
  runs after it.
- **Tests.** `tests/operations/test_lineage.py`.
