# A renewed certificate on disk stopped etcd's outgoing connections

**Found by** an independent tester of the cluster fixes (a model). The [proxy for those connections](etcd-outgoing-connections.md) caused it.

**Symptom.** In a rolling restart after a renewal, the first replica needed a snapshot, and the leader never sent it.

**Cause.** etcd reads its certificate file at every handshake. The proxy admitted only the certificate that it had read at its start.

**Fix.** The proxy reads the file at every handshake too. Towards the peers it keeps its loaded certificate until the restart.
A private copy for etcd was rejected, since a crash would leave the replica's key in a temporary directory.

**Test.** `test_etcd_connects_to_its_peers_after_a_renewed_certificate_is_installed`.
