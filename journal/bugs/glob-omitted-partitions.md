# Globs and directories omitted partitions

**Found by** an independent tester of the data connectors (a model).

**Symptom.** `daily/**/*.parquet` silently omitted a partition that was a symbolic link or unreadable, while `daily`
read or reported it. Both omitted `merchant=auto.part` and `merchant=SUPERSTO~`, and read `NAME.TMP`.

**Cause.** `Path.glob` does not follow links under `**` and suppresses `PermissionError`. The suffixes of temporary
files were case-sensitive, and also applied to Hive values.

**Fix.** One traversal serves directories and globs. It follows links last, so that `latest -> day=3` does not take the
place of `day=3`, and it reports every failed system call. A `COLUMN=VALUE` directory is read whatever its suffix, as
Spark and pyarrow do. `day=2.tmp` beside `day=2` may be a staged copy, and is an error.

**Cost.** A glob now fails on an unreadable directory or broken link that could hold a match. A partition must be staged
under a name that starts with a period.

**Test.** `tests/fraud/test_discovery.py`.
