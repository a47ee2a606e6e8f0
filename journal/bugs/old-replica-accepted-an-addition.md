# During the upgrade, a replica of 0.6.0 accepted an addition that ended the quorum

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** One of three replicas was upgraded, and one was paused. `consortium add --role replica` succeeded, and nothing committed until the paused or the new replica ran.

**Cause.** Release 0.6.0 does not check the quorum of an addition. An upgraded replica refuses with `unavailable`, so the client fails over to the old one.

**Fix.** Before it adds a replica, the command reads the status. If a replica runs an earlier release, it refuses unless a majority of the new roster serves.
The upgraded replicas cannot enforce that, since the old one writes to etcd without them.

A first attempt read the status once, and missed a replica that was paused just before the command. The command now reads it again after 2.5 s, during an upgrade only.

**What remains.** The command of 0.6.0 has no such check.

**Test.** `test_command_refuses_an_addition_that_an_earlier_release_would_accept` in `tests/store/test_replica_membership.py`.
