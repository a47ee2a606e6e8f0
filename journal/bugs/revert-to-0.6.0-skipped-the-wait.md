# A replica that was reverted to release 0.6.0 did not wait for the newest log (partly open)

**Found by** an independent tester of the core (a model), on real processes.

**Symptom.** Of three upgraded replicas, C ran behind a partition while A and B committed. A's VM was reverted to a snapshot with 0.6.0, and reached only C for 10 s.
A and C elected a leader after about 6 s instead of 15 s, and `store recover` withdrew up to four confirmed versions.

**Cause.** Only the starting member [waited for a silent replica](reverted-disk.md), and 0.6.0 waits at most 3 s.

**Fix.** Requests of 0.6.0 have no `instance_id`. If a peer had one before, the proxy refuses that peer's etcd for 15 s, once per downgrade. A committed barrier ends the delay, and so does
a report from the upgraded process, which shows that the request came from a copy. An upgrade starts no delay. The tester's script lost nothing in 4 of 4 runs.

| Failed attempt or rejected option | Reason |
|---|---|
| Learn a peer's `instance_id` only from its requests | The script still failed in 2 of 2 runs. It partitions C just after its start, and a peer may send no request for 5 s |
| Start no delay at a member that has a leader | It failed in 1 of 3 runs, probably because C briefly named its old leader when the partition ended |
| Delay every peer that runs 0.6.0 | Each restart without a quorum during an ordinary upgrade would take 15 s longer |

**What remains.** A replica that restarted and has not reached the upgraded peer since cannot detect the downgrade. Nor can one whose `url` the reverted replica does not reach.

**Cost.** With B unreachable throughout, A served 18 s after its start, and C after 22 s. Beside a quorum, a downgraded replica joins up to 2 s later.

**Tests.** `tests/store/test_reverted_upgrade.py`, whose expected failure shows what remains.
