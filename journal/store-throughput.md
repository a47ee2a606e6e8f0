# Store throughput: payload log, overload and download pacing

All runs use `python -m benchmarks.store_load` with 5 replicas, 1,200 identities, TLS and fsync.

## 1M: one file per payload against an append-only log
The first store wrote each payload as its own file: open, write, fsync, rename, and one directory fsync per batch.
py-spy at saturation put 65% of all samples in those calls and in `unlink`. Each system call also hands the interpreter
lock to the event loop and back.

| Option (quiet 32-core machine, alternately, 3 runs each, `--rate 2000`) | Merged/s | API cores per replica |
|---|---|---|
| One file per payload, 8 writer threads (6b6dfff) | 518, 520, 534 | 0.89 to 1.00 |
| Log with group commit, plus a cache of the 4 newest deltas (c4cfad1) | 901, 1,009, 1,079 | 0.64 to 0.66 |

The two changes were committed together; the cache's share was not measured alone, and delta reads were under 2% of
the profile before it. Both rows used a plain mean as the rule.

Considered and not built:
- Payloads in SQLite: its write-ahead log writes every byte twice, and one damaged page affects many payloads.
- `syncfs` after a batch of files: it also flushes whatever else shares the file system.

The remaining limit is latency, not CPU. A trainer has one pending update, so 1,200 identities give at most
1,200 / (submit to commit) updates a second. At saturation that is about 0.85 s: 0.3 to 0.45 s to answer the burst of
polls and submits after a commit, and 0.3 to 0.4 s from seal to commit.

## 50M: congestion collapse
At 85 updates/s on a disk that could not keep up, the first version committed 61 s after its seal, and nothing was
acknowledged for 36 s. Three causes fed each other:
1. Every received payload was replicated at once, so all writes slowed together until all timed out.
2. A client that hears nothing for 2 s fails over and uploads the same megabyte again.
3. The commit's blobs shared the peers' queues with payloads, and were refused when those were full. The commit is
   what stops the inflow, since it is the only thing that lets trainers submit again.

| Option (same loaded machine, one run each) | Result |
|---|---|
| Unbounded saves, one queue per peer | 1 version in 90 s |
| At most 12 MiB being saved; a busy replica answers `rate_limited` within 1 s and keeps the payload; commit blobs have their own queue | 75.6 merged/s, longest gap 8.1 s |

The three fixes were not measured separately. The replica asks a client to come back only while other saves succeed.
Otherwise a replica that is cut off from its peers would keep its clients for good.

## 50M: downloads against acknowledgements
After each commit 300 banks fetch 1.5 MB: 90 MB from each replica, or 0.8 s of its whole link.

| Option (separate machines, 4 cores, 1 Gbps, 42 updates/s, one run each) | Submit to acknowledgement p50, p99 | API peak memory |
|---|---|---|
| One write per response | 0.12 s, 1.03 s | 600 to 780 MB |
| 64 KiB slices in turn, 40 MB/s in all | 0.13 s, 0.41 s | 400 to 430 MB |

Delaying whole responses instead would leave a client without a byte for over 2 s, and it would fail over. The cost of
pacing: the last bank gets its delta after 2.3 s instead of 0.8 s, and above about 1,600 banks the default rate is
below what the deltas need.

## Reading a step's payloads
480 separate `bytes` objects cost a page fault for every 4 KiB. One numpy array gets huge pages, and is filled and
hashed by the step's threads. On the same machines at 42 updates/s, steps went from 2.3 to 4.8 s to 1.6 to 3.0 s.
Mapping the segments would save the copy, but bytes could then change between the hash check and their use.

## 10,000 identities
A mutual TLS handshake costs the replica 5 ms on a loaded machine (OpenSSL 3.0), or 4.3 ms without session tickets,
which no client used. When 10,000 identities each opened a second connection within 10 s, the replicas fell over 2 s
behind, clients failed over and opened more, and it took 100 s to clear. No promise but the commit gap was at risk.
Connected identities at the consortium's rate per trainer run normally, and survive the loss of a replica.
At 3.3 times that rate the API process is saturated and throughput falls. Not built: a second API process per replica,
or a client stall timeout that grows across calls.

## Endpoints and their limits

| Request | Roles | Response |
|---|---|---|
| `PUT /v1/updates/{id}?sequence&base_version&payload_hash&payload_size&offset&nonce&rebased_version` | trainer | Signed `Acknowledgement`. The body is the payload from `offset`. Idempotent at any replica |
| `GET /v1/uploads/{id}` | trainer | `{offset}`: bytes of an interrupted upload that this replica holds, for 60 s |
| `POST /v1/warm-up` | trainer | 204. Discards up to 256 KiB, which takes a connection past TCP's slow start |
| `GET /v1/updates/{id}` | any | `Outcome`: `unknown`, `pending`, `merged` or `rejected`, as of the call. It is [redacted](../docs/security.md#who-sees-what) for another bank |
| `GET /v1/versions/{version}/updates` | any | `VersionUpdates`: every update ID, and the outcomes that the caller may attribute |
| `GET /v1/head?after&timeout&is_starving&update_id` | any | `HeadResponse`, once the head is above `after`, starvation differs from `is_starving`, or `timeout` (at most 60 s) passes |
| `POST /v1/witness` | any | 204 if the store has the given signed head and acknowledgement; otherwise it halts |
| `GET /v1/manifests?first&last` | any | Up to 1,024 encoded manifests |
| `GET /v1/blobs/{kind}/{hash}` | any for `chain`, `delta`, `chunk`; replica and aggregator for `update`; those and admin for a record | The bytes. Accepts `Range: bytes=N-`. For a `chunk`, `?is_compressed=true` returns the format byte 1, a zlib stream of byte 3 of each value, then all bytes 0, all bytes 1 and all bytes 2; a range refers to this form |
| `GET /v1/snapshots/{version}` | any | The newest `Snapshot` from which `version` can be rebuilt |
| `GET /v1/roster` | any | Signed `Roster` |
| `PUT /v1/roster` | admin | 204. The body is a signed `Roster` whose parent is the current one |
| `PUT`, `DELETE /v1/pins/{version}` | admin | 204 |
| `POST /v1/evaluation` with a signed `EvaluationReport` | trainer | `EvaluationReceipt` |
| `DELETE /v1/evaluation` | admin | 204 |
| `POST /v1/rollbacks` | admin | Takes `version` and the `head_version` that the admin saw, which identifies a retry. Returns the number of the version that will restore it |
| `POST /v1/recover` | admin | 204. Resumes a halted store in a new epoch |
| `POST /v1/seal` | aggregator | `SealedBuffer`, sealing first if the buffer is full |
| `POST /v1/proposals` | aggregator | 204 once the proposed manifest hash is committed |
| `GET /v1/verifications` | any | Each member's signed `VerificationReport`, and the first version whose updates are retained |
| `PUT /v1/verifications` | replica, aggregator | 204. Replaces the caller's report, at most twice a second and 12 KiB. A `number` that is not the next one gets `report_conflict` (409) |
| `GET /v1/status` | any | `Status`, also without a quorum |
| `GET /metrics` | any | Prometheus text |
| `GET /`, `/dashboard/{name}`, `/v1/dashboard` | any | The dashboard and its data |
| `/v1/peer/...` | replica | Replication, health and the etcd supervisor |

| Reason | Status | Cause |
|---|---|---|
| `certificate_required` | 401 | No client certificate. One from another authority fails the TLS handshake |
| `not_a_member`, `role_forbidden` | 403 | The roster does not list the certificate, or its role may not call the endpoint |
| `bad_request` | 400 | Invalid path, query or body; `message` names the field |
| `not_found`, `not_retained` | 404, 410 | No such object, or retention has removed it |
| `id_mismatch` | 400 | The ID or the payload hash does not match |
| `payload_malformed`, `payload_not_finite`, `layout_mismatch` | 400 | The payload fails validation |
| `payload_too_large` | 413 | Above the [size limit](../docs/formats.md) |
| `future_base`, `too_stale` | 409 | `base_version` is above the head, or more than S behind |
| `sequence_mismatch` | 409 | `expected` is the last acknowledged sequence number |
| `update_pending` | 409 | The trainer's previous update has no outcome yet |
| `offset_mismatch` | 409 | `expected` is the byte count that the replica holds |
| `buffer_not_full`, `proposal_mismatch` | 409 | Fewer than K updates; the proposal differs from recomputation |
| `roster_conflict`, `roster_invalid`, `signature_invalid` | 409, 400, 400 | Not a child of the current roster; breaks a roster rule; bad signature |
| `upload_interrupted` (transient) | 409 | No byte for 20 s, or a newer request of the trainer took over |
| `rate_limited` (transient) | 429 | Above the trainer's share of `bank_submits_per_second` (at least 1) or 16,384 manifests a second, or the replica is overloaded. Wait and repeat at the same replica |
| `disk_full` (transient) | 507 | Free space is below `min_free_disk_bytes` |
| `unavailable`, `halted` (transient) | 503 | No quorum or still catching up; awaiting `volary store recover` |

A 33rd connection of a member closes its least recently used one. A connection is closed unless its first request, within
10 s, proves membership.
