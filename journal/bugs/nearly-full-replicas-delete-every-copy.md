# Nearly full replicas relied on each other, and all deleted the model or a pin

**Found by** an independent tester of the core (a model). No release had the bug.

**Symptom.** Three `ready` replicas had no space for another snapshot. When the retained range moved, all deleted the
snapshot before it. The head, or a pinned version, could never be rebuilt.

**Cause.** A replica without space gave up its copy if the last heartbeats showed a majority of `ready` peers that
retained the version. Those peers were making the same deletion, or had just made it.

**Fix.** The replica asks each peer at that moment. A peer confirms if its latest retention pass retains the version and
a new listing of its disk lacks nothing. A replica without space confirms nothing from before it asks until it has
deleted, so the last one to ask counts only copies that stay. The only other deletion of versions that consults peers,
`find_replicated_version`, also needs a verified local snapshot.

Nearly full replicas now replace their snapshots one at a time. Two more changes let the new snapshot fit: the chunks of
a peer's base snapshot are not stored, and a replica without space deletes the chunks that no snapshot names.

**Rejected.** Counting only peers with a snapshot of exactly that version. A full replica with its own
`snapshot_interval` could then not free space.

**Cost.** One new endpoint between replicas. A peer of release 0.6.0 confirms nothing, so a full replica waits for the
upgrade of its peers.

**Tests.** `tests/store/test_full_disk.py`.
