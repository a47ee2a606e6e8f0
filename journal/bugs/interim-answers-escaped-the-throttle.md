# A storage node's interim answers escaped the limit on invented updates

**Found by** an independent tester of the speed changes (a model), with real replicas and a false node. No release had the bug.

**How it showed.** The node sent invented updates as an interim answer, and then an invalid final one. With `update_versions = 256`, the replicas used 99% of a core and committed one version in 75 s,
against 38 when the same entries came as the final answer.

**Cause.** A replica delays its next poll by 25 µs per entry, but counted the entries only if the poll succeeded. [Streamed inventories](../upload-path.md) apply entries before the poll ends.

**Fix.** The delay counts every applied entry, however the poll ends.

**Test.** `tests/storage/test_inventory_throttle.py`.
