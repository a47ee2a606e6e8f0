# `prepare` and `backup` ignored `archive_directory`

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** After the loss of `data_directory`, `sign` advised giving up over 1,000 versions whose segment was intact on the archive volume.

**Cause.** Both commands found the archive only through the link in `data_directory`, which a replica creates when it starts.

**Fix.** They also read the configured directory. They do not create the link, since `backup` may run beside a replica whose file has been edited.

**Test.** `test_archive_directory_is_read_without_a_link_to_it` in `tests/operations/test_archived_backups.py`.
