# A rejoining replica fetched blobs singly after one peer failed

- **Found by** an independent check of the fault scenarios (a model): a wiped replica was not `ready` after 60 s, when a partition began as it
  started to fetch payloads.
- **Cause.** Probable, since three timed partitions missed that moment: the names that a failing peer handed back after the other peers had
  finished were fetched one at a time.
- **Fix.** The batches are repeated while they make progress.
- **Test.** `tests/store/test_blob_fetching.py`.
