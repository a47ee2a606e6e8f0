# Splitting sparse batches took seconds and gigabytes

**Found by** an independent tester of the SDK's fixes (a model), against a real store.

**Symptom.** 60 steps of 2,048 sparse records took 3.3 to 5.1 s of CPU time instead of 0.7. A graph of 10,000 nodes took 7 GB instead of 365 MiB.

**Cause.** `split_rows` called `narrow_copy` for each of about 1,600 records, and each call scans the whole batch. Its temporaries probably fragmented the heap.

**Fix.** One binary search gives the rows' offsets, and each record is a copy of two slices. The 60 steps take 1.6 s (one run), and the longest 0.1 s.

**Test.** `test_sparse_batch_is_split_without_a_scan_for_each_record`.
