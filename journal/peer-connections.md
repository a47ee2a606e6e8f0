# etcd's peer connections and versions

## Revoked replicas

etcd checks a peer certificate's issuer and name, but not the roster. Its peer port accepts Raft messages with any
sender ID and serves the gRPC API, so a revoked replica kept access to the ledger until its certificate expired.

| Option | Result |
|---|---|
| `--peer-crl-file` | Not built. It needs serial numbers, which the roster lacks, and leaves open connections alone |
| The replicas' own certificates as `--peer-trusted-ca-file` | Not built. Every renewal would restart every member |
| Terminate TLS in the replica's event loop | Not built. Raft's heartbeats would wait behind requests |
| Terminate TLS in a separate process, and give etcd a Unix socket | Chosen. One more Python process per replica |

The proxy takes 39 MB. `python -m benchmarks.metadata load --seconds 5 --key-count 1000` ran alternately on a busy
machine. The peak was 1,462, 2,515 and 2,700 keys/s with the proxy and 3.5.30, and 1,868, 1,956 and 2,432 with 3.4.23
alone. The median write at 1,000 keys/s took 434, 45 and 36 ms against 51, 35 and 21 ms.

The proxy accepts TLS 1.2, the highest version of etcd 3.4.23, so that a rolling upgrade works. The socket is in a
temporary directory, since `shutil.copytree` and similar backups fail on a socket in `data_directory`.

The remaining members still dial a revoked one until its removal commits, about 5 s later. That is needed: a store of
two replicas could not otherwise commit the removal.

## Silently dropped connections

After a NAT forgot the peer connections, etcd 3.5.16 and 3.5.30 committed nothing for 167 s. That matches Go's TCP
keepalive (30 s and 9 probes of 15 s), so the side that reads a stream appears to have no other timeout.

| Change, on 3.5.30 | All three replicas up | One replica down |
|---|---|---|
| `TCP_USER_TIMEOUT` of 5 s in the proxy, which makes etcd send on new connections | 8.9 s | No commit within 8 s |
| And a restart after 8 s without a barrier, while a majority of the supervisors reports a running member | 8.9 s, no restart | 14.7 s |

The restart does not depend on etcd's version, and also covers a forwarder that acknowledges and discards. The signal is
a barrier and not the presence of a leader, because heartbeats and entries use separate streams. A process that has not
yet committed gets 16 s, doubling with each restart, so that a long snapshot transfer can finish.

## Versions

From etcd's changelog for 3.5, these fixes concern calls that the store makes:

| Release | Fault |
|---|---|
| 3.5.17 | Part of a write transaction can be applied |
| 3.5.20, 3.5.24, 3.5.26 | A promotion or removal is not saved, which breaks the upgrade to 3.6 |
| 3.5.22, 3.5.25 | `--force-new-cluster` leaves members behind |
| 3.5.23 | A snapshot that arrives during a defragmentation corrupts the database |
| 3.5.28 | A paused process serves a stale read |

3.5.28 is therefore the minimum, and 3.6.9, of the same day. Two later fixes are covered otherwise: a snapshot that a
power loss destroys (3.5.35) leads to a rejoin, and `--force-new-cluster` (3.5.36) runs on a copy.

Debian 12 has 3.4.23 and Debian 13 has 3.5.16. Debian's next suite has 3.5.30, which needs
only glibc 2.34, so the installer takes it from the configured mirror. Other systems get the project's release archive;
that path was tested only against a local directory.

## Results of the connectivity scenarios

Each row is `volary testbed run scenarios/NAME.toml` with etcd 3.5.30 on a busy 32-core machine. None had a violation.
The last one failed `trainer_stalled` until its [overhead was reduced](sdk-relay.md#overhead-during-a-catch-up).
`python -m benchmarks.faults.catch_up DIR --link-mbps RATE` prints the catch-up times.

| Scenario | Runs | Result |
|---|---|---|
| `dropped_peer_connections` | 3 | The longest commit gap is 13.4 to 13.8 s, at 35 to 42 updates/s |
| `withholding_relays` | 3 | The longest commit gap is 28 to 32 s |
| `returning_banks` | 3 | The banks hold the missed deltas after 63 to 85 s, which is 1.2 to 1.3 times their transfer time. They reach the head after 129 to 165 s |
| `returning_banks_congested` | 4 | The banks hold the missed deltas after 124 to 141 s, or 1.3 to 1.5 times. New deltas take half of the link, so the banks reach the head only after 296 to 332 s. They submit updates meanwhile |
