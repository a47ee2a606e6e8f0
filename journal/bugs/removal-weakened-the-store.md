# The removal of a silent member weakened the store

**Found by** an independent tester of the core store (a model). A leader that had lost its route to one peer removed it, and the leader's crash then stopped the store, although the other two had never failed.
And after any removal from three replicas, the loss of one disk needed a restore.

**Causes.** The leader took its own failure to reach a member for that member's silence. And a voter without a log needs a quorum of the others to replace its ID, which one of two voters is not.

**Fix.**

- A member is removed only if a majority of the other replicas find it absent. That takes 10 s if its port is closed, since a process that starts is fenced anyway. Otherwise it takes the fence's 30 s:
  until then a paused or cut-off member could have completed a quorum in place of a second failure.
- That alone did not fix the first case. The cut-off member renewed its admission only after its fence had closed, so a crash of the leader in those 5 s left it fenced for good. It now renews in time.
- A voter without a log returns under its old ID if the others are too few to replace it, every replica has answered, and a majority has intact logs. Every quorum then includes an intact voter,
  and an empty log is only a log reverted to its start, which the gate already handles.

| Option for the lost disk | Result |
|---|---|
| Exclusion at the proxies instead of a removal | On paper it needs the same two phases as a promotion, and an override for exactly this case |
| `--force-new-cluster` at the intact voter | It drops entries above a lazily written commit index, and has had [several faults](../start-gate.md#lost-majority) |
| The old ID | Chosen. It needs no new message, and etcd takes the ID from its peer |

On real processes, commits resumed 3.8 s after the leader's crash, and 18 s after the lost disk's replica started. In the model, each of 2,400 schedules that end with the loss of a minority of the disks recovers.

**Cost.** A replica whose machine is off, and so refuses no connection, is removed after 30 s instead of 10. A restart of a second one of three within that time waits for it.

**Limit.** The intact voter's saved member list lags etcd's by up to 0.2 s. If it is killed within that time after a removal, and the other voter's disk is lost as well, the store still needs a restore.

**Tests.** `test_member_removal.py`, and the extended schedules of `test_gate_model.py`.
