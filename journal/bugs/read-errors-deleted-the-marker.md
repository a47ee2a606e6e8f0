# Eight seconds of read errors needed a restore

**Found by** an independent tester of the core store (a model). Reads failed for 8 s at two of three running replicas, and no file was damaged. Nothing committed afterwards.

**Cause.** Each checkpoint reads the directory's marker. `read_marker` turned `EIO` into an `IntegrityError`, which means that the directory was replaced, so the supervisor deleted the marker.

**Fix.** Only an absent or malformed marker is such an error. A read error is retried, and the scrub counts it like one of the log: after four in a row, and only while a majority with intact logs serves,
the member rejoins. That exit no longer deletes the marker either. If a write of the marker fails and the read that tells whether it took effect fails too, the next checkpoint settles the question.
It used to take its own marker for a replacement. A read error of `statx` is no longer taken for a file system without creation times.

**Tests.** `test_read_errors_at_a_running_majority_leave_its_directories_trusted` and `test_member_whose_marker_stays_unreadable_rejoins`. On real processes, commits resumed 1.6 s after the errors.
