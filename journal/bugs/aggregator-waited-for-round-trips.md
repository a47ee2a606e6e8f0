# An aggregator waited for round trips while its backlog expired

**Found by** a run of the test bed on overloaded cores, in which 114 of 795 versions stayed unverified. At full size, with storage nodes 30 ms away and a version every 1.3 s,
the aggregator verified about one version in four, at 27% of one core and far below its link's rate.

**Cause.** The aggregator did one thing at a time. About once a second it published its report, which takes about a dozen requests in sequence, and it downloaded nothing while it computed.
A version itself needs over 20 round trips in sequence. These waits exceed the time between two commits.

**Fix.** The report is published beside the recomputations. Up to eight versions are downloaded at a time, as many as fit into 1 GiB by the size of the last one. Their steps run one at a time.

With 150 ms added to each request, a backlog of 16 small versions on four storage nodes took 6.6 s instead of 40.5 s (one run each). At [full size](../full-size-faults.md#the-second-question-for-separate-machines) it verified 75 of 75 versions, instead of about one in three.

**Not fixed.** An aggregator whose link or cores are too slow still leaves gaps. Retention cannot wait for it, or a stopped one would fill the disks.

**Cost.** Up to 1 GiB of updates in memory, and eight times as many requests in flight.

**Tests.** `test_aggregator_verifies_a_backlog_beside_a_slow_download_and_a_slow_report` in `tests/operations/test_aggregator_progress.py`, which also has the open case.
