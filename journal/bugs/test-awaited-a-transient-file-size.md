# A test waited for a file size that lasts 100 ms

- **Found by** a full test run beside other load, as a timeout of `test_space_alarm_is_disarmed_and_the_file_shrinks`. It repeated in 2 of 48
  concurrent runs.
- **Cause.** After the defragmentation, etcd's file has 1 MiB. The commit of the test's next write extends it to 8 MiB again, of which 1 MiB
  is the database. The test passed only if it read the length before that commit.
- **Fix.** It compares etcd's `db_size`, to which the quota applies, with the same limit. That is 5 MiB before the defragmentation.
