# Tests copied directories that a running program was changing

- **Found by** CI, as an intermittent `shutil.Error` in `test_without_the_gate_an_old_disk_loses_an_acknowledged_write`.
- **Cause.** `copy_directory` listed a running member's directory and then copied each file. The supervisor replaces its token file every
  0.5 s, so a listed file could be gone. etcd's database could also be copied in mid-write. Two trainer tests copied a live state directory
  in the same way.
- **Fix.** The fixture holds the directory's checkpoint lock and suspends etcd during the copy. The trainer tests use `copy_live_directory`,
  which repeats a copy that overlapped a change. Both give the files of one moment, so no assertion changed. The other copies in the
  tests are of stopped or paused programs.
- **Not chosen.** Ignoring the token file would give a backup without a token, which the start gate rejects for another reason than the
  one under test.
- **Tests.** `tests/store/test_live_copies.py`.
