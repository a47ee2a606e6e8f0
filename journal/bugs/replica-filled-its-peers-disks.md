# One replica could fill its peers' disks, and make them decompress 1 GiB

**Found by** a developer (a model), while it listed the [fields that replicas read](../fields-that-replicas-read.md).

**Symptom.** A replica stored every pushed blob that matched its hash, also on a full disk, and never deleted a chain blob. A peer's part of a segment could decompress to 1 GiB,
and a valid one could carry 256 MiB of padding into the repaired file. A request that stated no size limit accepted 256 MiB.

**Cause.** A step's blobs arrive before any version names them, so their receiver cannot check that it needs them.

**Fix.** `PushQuota` charges each peer for its pushes, and refunds those that a committed version names. A peer may have 64 MiB of chain blobs and 256 MiB of deltas outstanding, and no chain blob on a full disk.
A charge expires after a day. Beyond the quota, a replica still accepts a roster that a listed admin has signed, and any blob that it holds. Every signer of a step holds its blobs, so commits and revocations continue.

A part from another member has at most 32 records of 4 MiB, or one segment's manifests, and at most twice the bytes of its content. A record with an update of each of 10,000 trainers has under 3 MB.
Local files keep the old limit, so all stored ones open. A request now accepts 4 MiB unless it states more. A required argument would have added nothing to that, and `Transport` gives each request its deadline.

**Rejected.** Deleting unnamed chain blobs risks a roster or record whose commit lands late. An allowance for each version would have let a liar add a record's size every few seconds.
Accepting only blobs that the receiver has computed would make every push wait for its step.

**Not fixed.** With a colluding trainer's key, a replica can push signed updates until the disk's reserve. A replica can keep removing a rejoining one: a check of that request would not bind its own etcd member.

**Cost.** A replica decodes 64 manifests every 32 versions, and decompresses a peer's part twice. With an exhausted quota or a full disk, a commit can need a second attempt.

**Tests.** `tests/store/test_push_quota.py`, and `test_blob_that_no_version_names_does_not_use_the_disk_reserve` in `tests/store/test_faulty_replica.py`.
