# Two needless errors while a snapshot was not yet stored

**Found by** an independent tester of the store (a model), each in one fault run. Nothing was lost.

| Symptom | Cause | Fix |
|---|---|---|
| A wiped replica logged a traceback when a peer asked for its newest snapshot | It listed `snapshots/` before that existed | With no snapshot loaded, it lists nothing, and refuses as `unavailable` |
| The export of a new rollback version failed with `not_found` when a replica became unreachable | By the code: only that replica had built the snapshot. Another then built the same one, and the download never tried a snapshot twice | It tries each snapshot twice |

**Cost.** The download of a version with a destroyed blob fails after two attempts instead of one.

**Tests.** `test_snapshot_is_unavailable_before_the_directory_exists` in `tests/store/test_unloaded_snapshots.py`, and
`test_download_is_repeated_once_from_a_snapshot_whose_holder_was_unreachable` in `tests/client/test_download.py`, which injects the refusal.
The fault runs were not repeated.
