# An unmounted volume counted as an empty log

**Found by** an independent tester of the start gate's fixes (a model). With the running holder's volume unmounted instead of failing, the [earlier schedule](unreadable-log-counted-as-empty.md) still lost four acknowledged updates.
And eight seconds without the volumes of two replicas of three stopped the store until a restart. Release 0.8.0 has the first fault too.

**Cause.** An absent marker was proof of loss. The supervisor then created its directory on the bare mount point, reported it as empty, and never looked again.

**Fix.** It remembers the directory's device. While the path is on another device and has no files of etcd, every access fails like a read error, and nothing is created.
A volume that returns under another device number is accepted by its files.

**Cost.** An empty volume that is mounted under a running replica needs a restart of that replica, as its status says.

**A start on a bare mount point** looked like a replaced disk. Each start now saves the mount point beside the key, and a later one without a log is refused while that path is no mount point.
A first version excused an absent directory, and a tester (a model) lost updates with a mount below another late mount.

**Two more places,** which a tester (a model) named from the code. The record now has the mount point of `etcd/` too, which may be a volume or a link to one.
And storage nodes keep such a record in `storage.mounts/`: three that started on bare mount points stated that they lacked every slice, so pending updates were rejected as destroyed.

**The check trusted what it found at the path.** An independent tester of that change (a model) lost an acknowledged update in two ways, each in 2 of 2 runs. A start on a shut-down XFS volume hit a read error while it looked for the log,
ignored it, and saved `/` as the mount point, so the next start accepted the bare one. And old files below a mount point passed for the log. The check no longer looks for a log: a saved mount point must be one.
The cost is that moving the data off a volume needs the record deleted, as the error says.

**Limits.** That needs a writable `store.founded/`, and one earlier start of this release. Mount points are found by device, since systemd's sandbox bind-mounts the state directory even when it is bare.
So a bind mount from the same file system is not recognized, and neither is a container's bind mount of a bare host directory. A test of that would need the privilege to mount.

**Tests.** `test_unmounted_volume_is_no_empty_log_and_needs_no_restart`, and `tests/store/test_bare_mount_point.py`.
