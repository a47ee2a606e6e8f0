# A transient read error deleted intact data

**Found by** an independent tester of the core (a model), as a lead. The fixer (a model) reproduced it on real processes.

**Symptom.** A preloaded library failed reads of `blobs/` and `snapshots/` with `EIO` for 35 s, at one replica of one or at
three of three. A running store deleted its chain, and could export neither the head nor a pin afterwards. A store that
started during the fault rejected an acknowledged update as `payload_unavailable`.

**Cause.** A read error counted as corruption, so that a bad sector would be repaired. Blob files and snapshot descriptions
were unlinked, rows of packs were forgotten, and a payload segment was deleted once its records were dropped or unscanned.

**Fix.** An unreadable blob is missing for repair and readiness, but not absent: it causes no `BlobDestroyedError`, here or at
a peer, so no update is rejected as destroyed and the head is not moved back. A task reads unreadable files again.

| Unreadable file | Is deleted when |
|---|---|
| Blob file | A peer's copy replaces it, or it expires |
| Pack | A later check finds every manifest, record and roster in other local files |
| Payload segment | Its records are replaced or expired. After an incomplete scan, the replica must also hold every pending and retained payload |
| Snapshot description | It is written again, or its version has expired and the replica is `ready`. Until then, the chunks that existed at the start stay |

**Tests.** `tests/store/test_transient_read_errors.py`.

**Costs.**

- If a needed blob is permanently unreadable in every copy, the store may wait until an operator deletes the files.
- A replica that starts on a full volume with an unreadable description deletes no redundant snapshot before etcd starts,
  since snapshots share chunks.
- A peer of release 0.6.0 still deletes its unreadable files.
