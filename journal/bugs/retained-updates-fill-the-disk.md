# The documented disk size had no margin, and a full disk stopped commits

**Found by** an independent tester of the limits (a model), by calculation. The manual allowed 25 GB at 50M parameters. Buffers of 480 updates need 25 to 26 GB, and those of the full-size run, which averaged 548, need 27 to 29 GB.

**Cause.** A seal takes every pending update, so a version can hold one of each trainer. Updates expire only as the head advances, and a full replica refuses the updates that would advance it.

**Fix.** The manual now gives the worst case: 33 versions of 1,200 updates of 1.11 MB, and 8.5 GB for the rest, or 55 GB with a margin.

On a smaller volume, a full replica deletes the updates of its oldest versions, one segment at a time, until it has space. It first copies a segment's uncommitted updates. Only audits read those. It does so only while the replicas that are
reachable and not full are fewer than a majority, and only if its committed updates could end the shortage. So one small disk, or another program's files, cost no copy.

A first version deleted by version. A tester (a model) showed that this destroyed every update and freed nothing if all were in the segment that is being appended to.
Another saw from the code that a file system which reports freed space late would lose every segment in one pass, so a pass now counts what it frees.

No agreed bound was needed, as first assumed. An audit already reports a version without updates as not retained. A replica does not repair what it has deleted, and fetches other updates newest first, until it is full.

**Cost.** Those versions cannot be audited, unless a larger replica has them. Each deletion waits for the next retention pass, up to 3 s. A restart forgets the deletions, so the replica may fetch some updates again.

**Tests.** The last five of `tests/store/test_full_disk.py`.
