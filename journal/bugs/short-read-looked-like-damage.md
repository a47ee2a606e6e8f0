# A short read destroyed acknowledged updates

**Found by** an independent tester of the core store (a model). Some blocks of the holders' volumes failed for 70 s. Each holder logged `dropped a corrupt payload`, and updates
ended as `payload_unavailable`, although every byte returned. The [earlier fix](read-error-at-storage-nodes.md) had covered only reads that fail at once.

**Cause.** If a read's first page is readable or cached and a later one fails, Linux returns a short count and no error. The payload log ignored the count, so the record's hash failed.
In the same way, a short header ended a scan as complete, a short key had its record deleted at a start, and a short read of a pack counted as damage.

**Fix.** Each of these reads continues until it has all bytes or reaches the end of the file, so the next call reports the error. The store's other reads use buffered files, which do that already.

**Test.** `tests/store/test_short_reads.py` fails a read at every offset of a segment.
