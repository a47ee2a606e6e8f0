# An outdated log was elected while the holder of the newest one waited at its gate

**Found by** two independent testers, of the latest fixes and of the core (both models). The [earlier fix](reverted-disk-beside-a-cut-link.md) was incomplete.

**Symptom.** The link between B and C was cut. A and B acknowledged an update and crashed, and A was reverted. B started 2 s after A, and waited about 18 s
for C. A and C served without the update, in 2 of 2 runs. A repetition (by a model) showed the same loss when all three started together.

**Cause.** A member preferred the newest log only if that replica's etcd already ran, and only if its own start had been delayed. The first outdated member
starts without delay, and relies on the second to wait. C cannot know that it should, since it does not reach B.

**Fix.** Every member that sees a newer trusted log at a start without a quorum connects only to the replicas with the newest log, whether their etcd runs or not.
That ends with its first barrier, or 23 s after its delay began: `max_cold_start_seconds` plus `stall_timeout`. B's own wait is at most 18 s.

**What remains.** A member decides once, at its start. If B first answers after that, it counts as [down](reverted-disk.md).

**Cost.** If the replica with the newest log answers but cannot run etcd, a cold start takes 23 s instead of 15 s, as it already did if that etcd was unreachable.

**Test.** `test_no_outdated_log_is_elected_while_the_holder_waits_at_its_gate` in `tests/store/test_reverted_disk_partition.py`.
