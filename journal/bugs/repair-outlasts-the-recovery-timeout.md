# A replica with corrupt blobs is not ready within the test bed's limit (open)

**Found by** a developer (a model), in `full_size_faults.toml` at 50M parameters and 20 trainers, on a busy machine.

**Symptom.** The run exited with 1. Two replicas were `ready` 77 s after the end of `corrupted_blob`, and the limit is 60 s. At 20M
parameters they took 31 s. The promises held, and the longest commit gap during that fault was 12.2 s.

**Cause,** from the code and the proportional times. After a corrupt blob, a replica serves but reports `repairing` until a whole
scrub at 20 MB/s finds no other. Release 0.6.0 reported `ready` without reading them. With 23 GB retained, a pass takes 19 minutes.

**Not changed.** Reporting `ready` earlier would undo that fix. A faster scrub competes with etcd's writes on a disk that may be failing,
and reading 23 GB in 60 s needs about 400 MB/s. The scenario and its limit are unchanged.

**Test.** None, since it would assert a duration.
