# A half-working storage node stopped all training (fixed)

**Found by** independent testers of the storage nodes and of users' reports (models). A killed node cost about 10 s. These cost more:

| Fault | Longest gap before | After |
|---|---|---|
| One of five nodes is cut off from the replicas only | The whole 120 s | 6 s |
| Writes hang at one of three nodes | The whole 120 s | 8 s |
| One of three nodes has 128 kbit/s | The whole 150 s | 14 and 30 s, in a script written from the tester's description |
| Ten nodes are paused | 121 s | 5 s |
| A node's directory disappears | It stayed `ready` | `disk_failing` |

**Cause.** A client stayed with the nodes for as long as one answered `rate_limited`, and tried silent ones in turn with growing timeouts. A gateway kept writing to a node whose copies the replicas never heard of.
The probe of a failed node touched no disk, and a node reported only its free space.

**Fix.**
- Each call has one deadline of 12 s over all nodes, and then goes to the replicas. Transferred bytes extend it at 32 kB/s, so that a slow bank does not upload twice.
  While nodes are busy and versions commit, it is 45 s: the replicas have less capacity, so a plain deadline would move an overload to them.
- A node that reaches the deadline is asked last, and an upload does not wait for the only node that has not refused it. Without these two, the slow node cost 26 and 44 s, with 8 to 10 versions in 120 s instead of 17 to 23.
- The head says whether the replica finds three nodes ready. A client then skips the nodes at no cost, and returns with the first head that says so. A bypass for any other cause lasts at most 60 s.
- A refused registration names the reported copies. After 3 s, the gateway writes the unreported slices to other nodes. That covers a node that lies too.
- A gateway refuses new uploads unless three nodes are neither down nor slow. A slow node is tried again after 15 s, doubling to 120 s.
- A node writes and fsyncs a probe every second. After a failed write, or one that has run for 5 s, it refuses slices and reports `disk_failing`.

**Costs.** A slow node of three still costs more than a dead one. A replica that cannot reach the nodes sends its own clients to the replicas. While a node is slow, each trainer can lose up to 12 s a minute.

**Tests.** `tests/storage/test_partial_failures.py`, and the deadline's and the bypass's in `tests/storage/test_endpoints.py`. `tests/storage/test_default_timeouts.py` checks the default values in virtual time.
