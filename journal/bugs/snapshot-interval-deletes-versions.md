# A new `snapshot_interval` deleted pins, or the whole model

**Found by** two independent testers (models), of the disks and of administration.

**Symptom.** After a restart with another `retention.snapshot_interval`, a pinned version could no longer be exported.
With an interval above `delta_versions`, the head was lost too.

**Cause.** The plan put snapshots at multiples of the current interval, and deletion removed every other one, also where
the planned snapshot did not exist and could not be built.

**Fix.** The plan starts from what exists.

- A pin's range starts at the newest existing snapshot, unless a later one is due.
- An unplanned snapshot inside a range is deleted only after the replica has read a planned snapshot before it and the
  deltas in between.
- Everything that leads up to a range is kept until its first snapshot is intact, also through rollbacks. The old guard
  bounded its search by the number of delta files, which is too small if deltas are equal, as empty ones are.
- A replica asks its peers for their newest snapshot up to a version, so it can rejoin with another interval. A `ready`
  peer counts as holding a replacement; otherwise a replica with an interval of its own would never delete.
- `download_version` plans again if its snapshot is replaced during the download. The property test found that race.

**Cost.** One new query parameter between replicas, which 0.6.0 ignores.

**Tests.** `tests/store/test_retention_settings.py`, with a seeded property test over settings, pins, rollbacks and
restarts.
