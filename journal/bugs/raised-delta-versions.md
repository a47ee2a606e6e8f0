# Deleted versions counted as retained after `delta_versions` was raised

**Found by** a model's review of the store, and reproduced by an independent tester of the disks (a model).

**Symptom.** The replica stayed `repairing`, health and the audit reported unrecoverable versions, and `pin` accepted a
deleted version.

**Cause.** The retained range came from the setting alone.

**Fix.** Each replica keeps, in the file `expiry`, the version below which a majority has stopped keeping versions. It
takes that from its own plan and its peers' inventories. Below it, the range extends only as far as the replica can
rebuild. From it on, a missing version is still a reported loss. Without a valid file, as after an upgrade, the replica
infers the boundary from its snapshots and deltas. The boundary limits what counts as retained, and never causes a
deletion. `pin` also requires that the replica can rebuild the version, and otherwise sends the client to another.

Two designs were rejected without a trial. Deriving the range from the files alone would report a loss as an expiry. One
boundary in the ledger, moved by whichever replica deletes first, would let a lower setting at one replica shorten the
history of all.

**Cost.** One small file, written once per `snapshot_interval`.

**Tests.** `tests/store/test_retention_settings.py`: `test_raised_delta_versions_does_not_claim_deleted_versions`,
`test_lost_version_is_reported_and_cannot_be_pinned` and `test_replica_regains_the_versions_that_only_it_had_deleted`.
