# Most rejoins take 7 s longer than necessary (not fixed: within the target)

**Symptom.** A wiped replica of three was `ready` after 11.4 s at version 1,041, and with 0.7.0 after 3.6 s at version 1,727.
The first guess was a cost for each version, from certificates or the archive. It was wrong: the time has two modes.

| 16 consecutive wipes of an idle store, on 3 shared cores | Fast | Slow |
|---|---|---|
| 0.7.0, after 100 s of load | 15, at 3.6 to 4.9 s | 1, at 10.8 s |
| 0.8.0, after 130 s of load | 5, at 2.7 to 3.7 s | 11, at 9.6 to 10.5 s |

After 10 s of load, when etcd's log is too short to be compacted, 10 of 10 rejoins of 0.8.0 took 2.0 to 3.2 s.

**Cause.** A new etcd member proposes its own attributes, and serves clients only once it has applied that entry. A learner
whose entries are compacted gets a snapshot. If the leader has applied the proposal first, the snapshot contains it, and the learner
never applies the entry itself. It proposes again after its request timeout, which is 5 s plus two election timeouts. The leader's WAL
has the proposal twice for exactly the 11 slow rejoins. Probably the [peer proxy](../start-gate.md) changes the odds of that race,
since it delays the learner's messages. That was not measured.

**Options.** None was built.

| Option | Why not |
|---|---|
| Shorten the timeout | The 5 s are a constant in etcd |
| Restart a learner that has a snapshot and does not answer | The supervisor cannot tell this from a slow disk, and a restart costs over 1 s of the 7 |
| Hold the proposal back in the proxy | The proxy would have to parse Raft messages |

The delay is constant, and a majority serves meanwhile. It is a race inside etcd, so no deterministic test shows it, and the target for a rejoin is 10 minutes.
