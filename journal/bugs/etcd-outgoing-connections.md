# etcd's outgoing connections accepted a revoked certificate

**Found by** independent testers of access control and of the operator's tools (both models).

**Symptom.** After `revoke --old-certificates`, a process with the old key at a replica's address still received etcd's
log, and counted towards its majority. Two successor chains with equal addresses also had equal etcd cluster IDs.

**Cause.** The peer proxy checked only incoming connections. etcd opens connections for both directions of Raft's
messages by itself, and checks only the issuer and the host name.

**Fix.** etcd gets the peer proxy as its `HTTPS_PROXY` (`store/peer_tunnels.py`). The proxy connects to the peer, requires
a certificate that the roster lists for the replica with that `peer_url`, and closes the connection when the roster
changes. TLS 1.3 encrypts the certificate, so the proxy cannot be a plain tunnel. It answers etcd's handshake under an
authority that exists only for that etcd process. A new cluster's token includes the chain ID.

| Rejected option | Reason |
|---|---|
| `--peer-crl-file` | etcd applies it only to incoming connections |
| Trust the peers' leaf certificates | etcd reads the file once, so each renewal would restart all members |
| Unix sockets as peer URLs | The URLs are replicated state, which release 0.6.0 could not use during an upgrade |

**What remains.** Go never uses a proxy for `localhost` or a loopback address. With such a `peer_url`, all replicas are on
one machine, and etcd still checks only the issuer. The API's check applies there too, so nothing is acknowledged.

**Cost.** Raft messages pass through a second Python proxy. A revoked replica is cut off at once, which is why
[its vote may have to be removed first](revoked-replica-keeps-vote.md). All founders of a successor must run one release.

**Tests.** `test_server_without_the_listed_certificate_is_no_part_of_a_quorum`,
`test_chains_with_equal_addresses_have_different_etcd_clusters`.
