# A killed replica left key files in the temporary directory

**Found by** two independent testers (models). Each SIGKILL left a directory with etcd's socket and the key of the proxy's own, short-lived authority. Only that process's etcd trusted the key.

**Cause.** Only the process's own exit deleted the directory.

**Fix.** Its name now identifies the replica's etcd directory, and the next start deletes it.

**Test.** `test_start_deletes_the_temporary_files_of_its_killed_predecessor_only`.
