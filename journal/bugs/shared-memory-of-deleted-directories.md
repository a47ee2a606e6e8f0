# Each state directory left an entry in `/dev/shm` until the next reboot

**Found by** an independent tester of the clients (a model). No release has the bug.

**Symptom.** `/dev/shm/volary-*` was never deleted. A fixed state directory has one directory with one empty file there, which must outlive the process
and reveals nothing. But a program or a test bed that uses new paths added two inodes for each, without bound.

**Cause.** The entry's name is a hash of the path, so nothing could tell that its state directory was gone.

**Fix.** Each entry links to its state directory. Before a trainer creates one, it deletes its user's entries whose link is broken and that have not changed for a week.
The first version had no such age. An independent tester of the clients (a model) ran two containers that shared `/dev/shm` but no volume. One deleted the other's entry, and a commit took 72 s.

**Cost.** One scan at the first start of a state directory after a boot. If processes of one user share `/dev/shm` but cannot see each other's state
directories, one can delete the entry of another that saved no head for a week. That trainer then waits for the head if it restarts before it saves another.

**Test.** `test_shared_memory_of_deleted_state_directories_is_freed` and the test after it in `tests/trainer/test_unusable_shared_memory.py`.

**Superseded** by the mechanism in [sdk-work-once.md](../sdk-work-once.md), which has its own tests.
