# "Lost majority" left the store down if the log was ahead of the blobs

**Found by** an independent tester of the recovery tools (a model).

**Symptom.** After the documented steps, every replica stayed `starting` with "no replica holds chain blob". If only a
delta was missing, the store served, but no trainer could download the head.

**Cause.** A write needs only a majority, so one survivor's etcd log can name blobs that never reached its disk. So can a
backup of a running replica. A replica must index the head before it serves, and nothing moved the head back.

**Fix.**

- If every replica is up and blocked by a manifest, record or roster that none holds, one transaction moves the head to
  the newest complete version that is known to be committed. It halts the store, records the lost numbers, and drops the
  pins, rollbacks and best versions above the new head. A version is known to be committed if an index lists it or a
  stored manifest names it as its parent, since a stored manifest itself may belong to a step that never committed.
- A lost roster is replaced by the newest saved one, and `store recover` restores the admin's later ones.
- If the chain is complete but the head's parameters are not, `store recover` rolls back to the last version that can be
  rebuilt. That keeps every outcome, and no serving replica sees its head fall.

**Remaining.** Only the last 1,024 versions are searched, since giving up a whole chain for one old record would be
worse. If an older record is on no disk, a replica without an index cannot rejoin.

**Cost.** One new endpoint between replicas. A replica of 0.6.0 lacks it, so the head moves only if all are upgraded.

**Tests.** `tests/store/test_lost_blobs.py`.
