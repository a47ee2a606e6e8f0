# `lost+found` and names that are not UTF-8 stopped the reader

**Found by** an independent tester of the file connectors (a model).

**Symptom.** A glob at the root of an ext4 volume, which 0.6.0 read, failed with "Permission denied". A file with a cp1252 name was called damaged,
and the trainer's log held a traceback in place of that error.

**Cause.** An unreadable directory is an error, and only root can read `lost+found`. pyarrow cannot encode a name with surrogates, and neither can the JSON log.

**Fix.** `lost+found` is skipped. pyarrow receives the name as bytes, and messages escape it.

**Cost.** None.

**Test.** The last two tests of `tests/fraud/test_discovery.py`.
