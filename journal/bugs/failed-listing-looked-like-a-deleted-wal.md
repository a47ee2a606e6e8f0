# A failed directory listing looked like a deleted WAL

**Found by** an independent tester of the fixes (a model), on real processes with Python 3.12. Release 0.6.0 does not check a running replica's WAL.

**Symptom.** Three replicas with a limit of 256 descriptors each got 300 connections. All three distrusted their intact logs, and the store stayed down after the load ended.

**Cause.** From Python 3.12 on, `Path.glob` ignores every `OSError`, so EMFILE gave an empty list of segments.

**Fix.** `list_files` returns an empty list only for a missing directory. The store uses it wherever an empty list would be taken as a fact about its data:
the WAL, etcd's directory, the payload log, and the snapshots that retention keeps.

**Test.** `test_failed_directory_listing_is_no_damage_of_the_wal` in `tests/store/test_supervisor_directory.py`. On Python 3.11, only its EACCES case fails without the fix.
