# Numbers that a reverted store used again stayed valid after a restore (partly fixed)

**Found by** the project's own tests of reverted stores, which were expected to fail.

**Symptom.** A majority's disks are reverted, the store commits again, and it is restored before any client presents a lost head. If that head is two or more above the store's last version, the reused numbers export a second model.

**Cause.** A witness holds the hashes of its head and that head's parent. Both numbers lie in the epoch's gap, so nothing was compared.

**First attempt.** Withdrawing every version below the gap that was sealed after the lost head. The expected failure passed. But after an ordinary restore from a backup, it withdrew an intact version whose replica's clock was 280 s fast.
That needs no revert, so it is the worse fault.

**Fix.** Such a version is withdrawn if it was sealed over 5 minutes after the lost head, the most by which a restore lets clocks differ. Putting old files back seldom takes less.

**What remains.** Reuse within those 5 minutes, and clocks that are further off. A store with a fast clock and a store that was reverted can hold the same seal times, so only a hash of a common number tells them apart.
A hash is proven only by all the manifests between it and the certified head, and a revert can go back any distance, so no witness of bounded size decides every case. Signed samples of ancestors, as in 0.7.0, fail between two samples.

**Tests.** `test_witness_without_a_common_hash_withdraws_the_numbers_that_were_sealed_much_later` and `test_witness_of_versions_after_a_backup_withdraws_none_from_a_fast_clock` in `tests/operations/test_reverted_store.py`, where three cases are still expected to fail.
