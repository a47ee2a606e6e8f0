# At 40 updates a second, an aggregator fell behind and then verified few versions

**Found by** an independent tester of scale (a model).

**Symptom.** With 50M parameters a version took 14 s to verify while one committed every 12 s. Once behind, the aggregator
recomputed 1 of 8.

**Cause.** All 41 MB/s of payloads came from one replica, whose `download_bytes_per_second` is 40 MB/s. The aggregator
always began with the oldest retained version, which expired during its download.

**Fix.** Payload downloads rotate over the replicas that work. After one version has expired, a pass continues with the newest.

**Cost.** 8 concurrent downloads per replica, not in total. A store of one replica needs a higher
`download_bytes_per_second` at this rate; health then warns with `verification_behind`.

**Tests.** The tests of rotation, payload downloads and retention in `tests/operations/test_aggregator_progress.py`.
