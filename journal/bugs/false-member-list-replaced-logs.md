# One replica's false member list made the others discard their logs

**Found by** an independent tester of the guards (a model). A replica answered as a serving member whose list lacked the caller. Both honest replicas replaced their intact etcd directories, and the store needed a restore.

**Cause.** The gate believed one peer's barrier, and the rejoin believed one peer's answer to its request for a new ID.

**Fix.** A majority of the other replicas must each report the removal. Just before a log that may be intact is moved aside, the same number must list the new ID after a barrier.
A member that keeps failing starts again unless that many serve. With five replicas, two barriers are needed for an admission, since a liar beside a reverted disk is within their tolerance.
A request must name the replica of its certificate.

**Failed attempt.** At first the gate ignored a peer whose report of a removal was unconfirmed, as it ignores a reverted founder. The model lost an entry at once: two honest voters of five were ignored,
and two reverted disks formed a quorum with the removed member. Such a peer now counts as silent. A longer search then showed that release 0.8.0 had the same hole whenever only two of five were voters,
since it took any cluster below a majority for a reverted founder's. No removal leaves one voter, so only that size is now ignored. 18,000 further schedules of three and five replicas lost nothing.

**Cost.** A removed replica of three rejoins only while it reaches both others.

**Not changed.** A liar that reports the newest log makes a cold start wait for it, as its silence would. It can also remove a learner, which its own etcd lets it do anyway.

**Tests.** `test_one_false_member_list_replaces_no_log`, `test_request_in_another_replicas_name_is_refused`, and four cases in `test_gate_decisions.py`.
