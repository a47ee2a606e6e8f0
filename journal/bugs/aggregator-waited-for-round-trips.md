# An aggregator waited for round trips while its backlog expired

**Found by** a run of the test bed on overloaded cores, in which 114 of 795 versions stayed unverified.

**Cause.** The aggregator did one thing at a time. About once a second it published its report, which takes about a dozen requests in sequence, and it downloaded nothing while it computed.
At a slow store, these waits exceed the time between two commits. That run was not profiled, so its share of them is unknown.

**Fix.** The report is published beside the recomputations. With a backlog of four versions, two are verified at a time.

RESULT

**Not fixed.** An aggregator whose link or cores are too slow still leaves gaps. Retention cannot wait for it, or a stopped one would fill the disks.

**Cost.** With a backlog, the updates of two versions are in memory.

**Tests.** `test_aggregator_verifies_a_backlog_beside_a_slow_download_and_a_slow_report` in `tests/operations/test_aggregator_progress.py`, which also has the open case.
