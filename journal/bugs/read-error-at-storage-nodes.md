# A temporary read error at the storage nodes destroyed acknowledged updates (fixed)

**Found by** an independent tester of the storage nodes (a model). The segments of three holders returned `EIO` for 70 s, with every byte intact.
All three pending updates ended as `payload_unavailable`.

**Cause.** The payload log marks a record as unreadable and keeps it, but the slice log deleted every record that was not readable, and never retried one.
The inventory then omitted the slice, which the replicas took as proof of its absence. At a start, an unreadable key deleted its record, and an interrupted scan was not resumed.

**Fix.** Absence needs positive evidence. A node keeps unreadable records, retries them every 2 s, and sets `has_unreadable_records` in its inventory. While any node does, no update counts as destroyed.
The flag is per node and not per update, since an unreadable key or header hides which update a record belongs to.

Every site in the storage nodes, the blob stores and the retention of updates that deletes or gives up data:

| Site | Evidence |
|---|---|
| `PayloadLog.read_envelope`, and so a node's reads and its scrub, drop a record | Its bytes were read and have another hash, or its directory exists and lacks the segment. `ENOENT` alone sufficed, which an unmounted volume gives too |
| A scan ends a segment | A read returned the end of the file. The size from `fstat` sufficed |
| `SliceLog` drops a record at a start | Its key was read and has another hash. Any error sufficed |
| `delete_records` unlinks a segment | Its scan is complete, and no record of it is left, readable or not |
| `abandon_incomplete_scans` (replicas only) | The replica's inventory is complete, and it holds every pending update |
| A node deletes a released update | A majority of the replicas has released it since its last write |
| A replica releases or collects an update | Its outcome is indexed and past retention. Or the index is at the head, and the update was not pending for 120 s (nodes) or was read and can never be admitted (replicas) |
| A full replica deletes a segment early | Every record in it has an indexed outcome, or was read and appended again |
| `read_blob_file` unlinks a blob; a pack's blob is forgotten | Its bytes were read and have another hash, or the pack's directory exists and lacks it |
| Packing and archiving delete chain files | They were read, and are fsynced elsewhere |
| `delete_unreadable_packs` | A whole check has found no blob of the chain missing |
| `BlobDirectory.is_absent` | No unreadable file or incomplete scan, and `stat` shows a directory without the file. `os.path.exists`, which is false after any error, sufficed |
| An update is rejected as `payload_unavailable` | For 20 s, every replica and every node of the roster answered that it lacks a slice. No node has unreadable records, or an inventory that is partial or above the replica's limit, and none is denied |
| A node is revoked | [Its own entry](revoked-nodes-took-the-last-copy.md) |

**Costs.** A permanently unreadable header or key keeps its node at `read_errors`, and destroyed updates deferred, until an operator empties its directory. A replica of release 0.8.0 ignores the flag.

**Result.** The tester's script destroyed 3 of 3 updates before, and none after.

**Tests.** `tests/storage/test_unknown_holders.py` injects errors at a node's read, scrub, scan and key, and unmounts a node's and a replica's volume. `tests/store/test_transient_read_errors.py` covers `EIO` at the replicas' other sites, and `test_archive_directory.py` at the deletion of hot copies.
