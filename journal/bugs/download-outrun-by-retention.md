# A slow trainer never got the model while versions committed quickly

**Found by** an independent tester of the SDK (a model).

**Symptom.** At 2 Mbit/s and 5 versions a second, the first `synchronize()` of a 48 MB model had not returned after
237 MB, and reported no error.

**Cause.** Retention deleted the snapshot before its last chunk had arrived. The next attempt began at a newer snapshot,
of which nearly every chunk differs, and met the same end.

**Fix.** After one such failure, `RollingDownload` alternates between one chunk of the newest snapshot and the deltas to
the next snapshot. A delta changes each value independently, so the chunks that have arrived match that snapshot's
hashes. The store now has to retain a snapshot only for one chunk's download and the deltas of that time.

**A restart.** Such a download at first saved no checkpoint, and one saved at an exit lacked the version of its chunks, so a restart began
again. That was found by reading, and reproduced. It now saves both at the usual interval, and resumes while the deltas since are retained.

**Rejected.** Keeping a snapshot while a member downloads it would let one member decide a replica's disk use.

**Cost.** The first attempt is wasted. It is kept because a bank's trainers share chunks only if they use one snapshot.

**Test.** `tests/trainer/test_slow_download.py`.
