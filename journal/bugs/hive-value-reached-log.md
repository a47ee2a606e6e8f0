# Hive values reached the trainer's log

**Found by** an independent tester of the data connectors (a model).

**Symptom.** The error for an invalid file held `merchant=VALUE` from its path.

**Cause.** Messages omitted values from the file's content, but named its whole path.

**Fix.** `describe_path` masks the value of every Hive directory, whether or not the schema reads the column, and adds
the inode number. A date under the name `year`, `month`, `day`, `date`, `dt` or `ds` remains, as it would in a file's
name.

**Cost.** An operator may need `find -inum` to locate the file.

**Test.** `test_error_locates_the_file_without_its_hive_values`.
