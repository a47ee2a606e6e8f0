# One storage node's inventory took the quorum down (fixed)

**Found by** an independent tester of the storage nodes (a model). A node answered each poll with a new log and 400,000 invented updates. The replicas lost their quorum, with a gap of 105 s.
Testers of trust and of the code (models) reported bodies without a limit or deadline, and that a node served slices with a roster of any age.

**Cause.** Each answer was decoded and applied on the event loop at once, and each unknown ID cost a query every 3 s. Every request to a node could have 256 MiB, in any number and for any time.

**Fix.**
- Inventories arrive in pages of 8,192 updates, and each update delays the next poll by 25 µs. An answer's size is limited by the roster's size, which admits the whole inventory of a node of release 0.8.0.
  A pass looks up at most 4,096 updates that only one node reports.
- Each kind of request and answer has its own size limit. A caller can have 512 MiB in transit at a node, and a request ends after 60 s, including both bodies.
- A node that has not reached the replicas for 30 s serves no replica or node.

**Result.** The longest gap in the tester's script is 2 s.

**Costs.** A restarted replica needs 0.2 s per page. A node that the replicas reach, but that cannot reach them, counts as down.

**Tests.** The last four of `tests/storage/test_limits.py`.
