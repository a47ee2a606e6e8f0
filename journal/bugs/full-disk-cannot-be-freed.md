# A full replica could not free space

**Found by** two independent testers (models), of the disks and of the core.

| Symptom | Cause | Fix |
|---|---|---|
| One replica filled its disk to 0 bytes, and then could not start etcd, which retention needs | Only updates respected `min_free_disk_bytes` | Below it, a replica creates only the snapshots that start a range or follow a rollback. Deltas and snapshots never use the last half of it, up to 128 MiB |
| The same, if another program takes the space | No space was held back | A start on a full volume releases the 8 MiB of the file `ballast`, and deletes snapshots that an earlier one and the deltas reproduce, which needs no ledger |
| With every replica full, a lower `delta_versions` freed no delta | A delta was deleted only two commits after it had expired | A full replica deletes it in the next round, unless a step in progress may have stored it |
| A replica that returned after a long outage filled its disk | It kept its old snapshot and deltas until the new snapshot was complete | A full replica gives them up if a majority of ready peers [confirms](nearly-full-replicas-delete-every-copy.md) the version, or if they cannot rebuild it and one peer can |

The ballast alone was tried first. It serves the embedded store, but a replica with etcd used it up before retention ran.
The first version of the second step also deleted the snapshot that starts the retained range, which kept the deltas
before it from being freed.

**Cost.** 8 MiB per replica. Commits stop if a majority is below half of the reserve, where they used to continue to 0
bytes.

**Tests.** `tests/store/test_full_disk.py`.
