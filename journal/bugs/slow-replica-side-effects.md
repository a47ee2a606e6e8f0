# Two effects of one slow event loop

**Found by** a developer of the replica's speed (a model), in the logs of loaded runs.

**A healthy etcd leader resigned,** and writes failed for about 1 s. The leader was judged by its replica's heartbeats, which wait for the event loop, while Raft messages pass through other processes.
Each replica now reports how long its reads from the quorum take. The leader resigns only if the fastest replica's reads are slow too, or unknown, as with a slow link or a peer of 0.8.0.

**A poll with a nonce took up to 7 s.** A signer refuted each head below its own. If a version committed during every round of signatures, each attempt failed until the client moved on.
A head is fresh if it includes every commit from before the nonce was chosen. So a signer now compares it with the head that it had when it first saw the nonce, and the second attempt succeeds.

**Cost.** One field in the heartbeat, and 4,096 remembered nonces.

**Tests.** `test_leader_with_slow_heartbeats_stays_while_etcd_is_fast_for_the_others`, and `tests/store/test_fresh_heads.py`.
