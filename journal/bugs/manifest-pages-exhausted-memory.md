# One replica's pages of manifests exhausted a client's memory

**Found by** an independent tester of the guards' fixes (a model).

**Symptom.** Each page of 250 KB decompressed to one manifest of 250 MiB, and `volary export` passed 2 GiB.

**Cause.** A page had a size limit, but the client kept all pages until the last one linked them to the head.

**Fix.** A manifest has at most 4 MiB, like the head's response that once carried it. The client keeps 64 MiB of unverified pages for each URL. Of later pages it keeps a hash, and reads them again once that is verified.
Reading backwards from the head would need no second read, but takes one request for each 1,024 numbers that a restore has skipped.

**Cost.** Manifests beyond the first 64 MiB of a range are transferred twice.

**Tests.** `tests/client/test_manifest_pages.py`.
