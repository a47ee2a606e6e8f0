# Slices on a failing disk counted as copies (fixed)

**Found by** an independent tester of the fix in [revoked-nodes-took-the-last-copy.md](revoked-nodes-took-the-last-copy.md) (a model). One of four nodes lost its volume while its process ran, and was listed as `disk_failing`.
`under_replicated_count` stayed 0 and no third copy was made. The admin revoked the other two holders, and 3 of 3 acknowledged updates ended as `payload_unavailable`.

**Cause.** Such a node keeps reporting what it once fsynced, and the replicas treated it like one with a full disk, whose copies are good.
A revocation also trusted one remaining copy, although a node may not know for a scrub interval that it has lost it.

**Fix.**
- `Holdings` omits a failing node from every count of copies: acknowledgements, revocations, both repairs, `under_replicated`, and whether a replica needs its own copy.
  The node remains the last source for reads, since a read-only volume still serves them. No update is rejected as absent while a disk fails.
- A full disk no longer hides a failure. Only `ENOSPC` is put down to lack of space.
- A revocation first copies to the replicas each pending update that would keep under two copies of a slice. That also covers a loss that no node has detected.

**Result.** The tester's script lost 3 of 3 updates before, and none after. The fourth node had its copies before the revocation.

**Costs.** Revoking two running nodes at once now copies most pending updates to the replicas; one at a time copies none. That was not timed at full size.
An fsync that takes over 5 s starts the repair of that node's slices, at the repair's bounded rate.

**Limit.** If an empty directory replaces a volume under a running node, its writes succeed, and its old slices count until its next scrub.

**Tests.** `tests/storage/test_failing_disks.py`.
