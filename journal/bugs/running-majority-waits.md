# A running majority waits for an absent replica

**Found by** an independent tester of the core store (a model). After a power loss from which one replica does not return, or a restart just after another's crash, a majority runs and commits nothing. That breaks promise 5.

**Why no rule avoids it after a power loss.** Take replicas A, B and C, and two histories. In the first, all stop, and B and C return intact. In the second, A and B commit a write that C lacks,
all stop, and B returns with a snapshot from just before that write. The disks of B and C are equal in both, and A is silent. A rule that commits in the first history therefore commits in the second,
where it loses an acknowledged write and can give two models one number. Only A, or something outside the reverted volume, can tell them apart. Safety wins, so the store waits and names A.

**The operator's way out.** Start an empty replica at A's URLs. That is the statement that A's disk is lost, and nothing is lost unless B or C was reverted too.

**Not fixed: a restart within one boot.** Memory outside the volume can tell the histories apart, so a rule exists. Two designs were worked out, and neither was built:

| Design | Obstacle |
|---|---|
| Record the log's position and the fence's deadline in `/run` several times a second | After SIGKILL the record lags the log. A snapshot from within that lag passes, so the timer can lose a write |
| Record them once, after etcd has stopped | Exact, but only for a clean stop. A restarted member is then no longer fenced at once, which widens the [window of a revert with memory](../start-gate.md#limits), and a stopped member could be removed only after 30 s |

**Test.** `test_majority_with_intact_disks_commits_after_a_power_loss_from_which_one_replica_does_not_return` is expected to fail.
