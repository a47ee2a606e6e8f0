# A file named `AUTH.PARTIAL` was skipped

**Found by** an independent tester of the clients (a model).

**Symptom.** A directory's file `AUTH.PARTIAL` was omitted with no error. Release 0.6.0 read it.

**Cause.** To skip `NAME.TMP`, every temporary suffix was [matched in any case](glob-omitted-partitions.md).

**Fix.** `.PART` and `.PARTIAL` with capitals are temporary only after `.csv`, `.parquet` or a Hive value.

**Cost.** An incomplete file of such a name is read, as in 0.6.0.

**Test.** `test_capitalized_part_is_temporary_only_after_a_data_extension_or_a_hive_value` in `tests/fraud/test_discovery.py`.
