# `volary etcd trust` as root left the store down

**Found by** an independent tester of the deployment (a model).

**Symptom.** The command reported success, and the replica then could not read its own marker file.

**Cause.** The command created files as its caller, and the manual did not name the user.

**Fix.** `etcd trust` and `store init` refuse a caller who does not own `etcd/`, before they change anything, and name
`runuser`. `etcd inspect`, `trust` and `distrust` no longer create a missing `etcd/`, which root would have owned.

**Test.** `test_commands_of_another_user_leave_no_file_that_the_replica_cannot_read`.
