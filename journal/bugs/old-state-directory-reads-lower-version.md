# A trainer on an old copy of its state directory read a lower version

**Found by** reading the fault model, which exempted this case from promise 2.

**Symptom.** A trainer read version 1, sent no update, and restarted on a backup from version 0. Its download took over 5 s, so
the first `synchronize()` returned 0.

**Cause.** The record bounds the versions that earlier processes loaded, and a restarted trainer resumes at that bound. An old copy has
too low a bound, and was recognized only by a later sequence number at the store.

**Fix.** Each record names a new token file with its inode and ctime, as a replica's marker does. A copied or restored directory lacks
that token, and its trainer waits for the head. The next record has the head as its bound, so a second restart waits too. A trainer
with a valid token resumes behind the head only while the store requests work, which is when promise 5 needs it.

A snapshot of the disk or the file system preserves inode and ctime. So each token also has an empty file in `/dev/shm`, in a directory that
is named after the state directory's path, and a new record deletes the previous one. After a revert, that file is gone: the
later process deleted it, or the reboot did. Comparing the boot ID instead would miss a file system that is rolled back while the machine runs.

**Rejected.** Always waiting for the head would stop commits for minutes whenever a needed trainer of a slow bank restarts while it is
behind (`scenarios/withholding_relays.toml`). It would not help a process that is resumed from a memory snapshot either, since that makes no first call.

**Open.** A snapshot that includes the machine's memory preserves both files. A trainer that is reverted to one, has sent no update since,
needs over 5 s for the head, and starts while the store requests work still returns the snapshot's version. Its machine and the store's durable
state equal those after a crash at the time of the snapshot, where promise 5 requires it to resume. Only a durable write at the store
before each version that a trainer loads could tell the two apart. At 1,200 trainers and a version every 12 s that is 100 consensus
writes a second beside 40 updates, a round trip before every version, and a new endpoint that old replicas lack. It was not built.

**Cost.** A restarted trainer that is behind idles until it has the head or the store requests work. After a reboot, a restart in a new container, a move to another disk,
`chown -R`, a hard-link backup or an upgrade from 0.6.0, it waits for the head in any case, and so do commits that need it. Each saved head creates and deletes two
empty files. One of them stays in `/dev/shm` [while the state directory exists](shared-memory-of-deleted-directories.md).

**Test.** `tests/trainer/test_lagging_trainer.py`. The open case is `test_reverted_snapshot_waits_for_the_head[True]`.

**Superseded** by the mechanism in [sdk-work-once.md](../sdk-work-once.md), which has its own tests.

**Narrowed.** The reverted machine does differ from a crashed one: its clock has the snapshot's time until it is stepped. Before a trainer resumes below the head, it now asks a majority of the replicas for the time, and waits
for the head if they are over 3 s ahead or do not answer. A snapshot that is seconds old, or a clock that was fast by its age, still passes. The cost is that a commit which needs a restarted trainer with a slow clock waits for its
download, and that a silent replica delays the resumption by up to 10 s. `tests/trainer/test_reverted_memory.py` has both cases.
