# What a client reads from other members

Signed statements held against a lying replica, but the fields beside them did not. This list was made to find the rest. It covers trainers, commands, aggregators,
and storage nodes in their role as clients. *Certified*: a quorum signs it. *Checked*: it is compared with something certified, or two replicas must agree.
*Hint*: a false value costs at most time. *Open*: a false value still misleads.

| Answer | Field | Class | Why |
|---|---|---|---|
| Head poll | `head`, `rollback_version`, `nonces` | Certified | With a nonce once a minute |
| | `manifest`, final `outcome`, `outcome_proof`, `signed_outcome` | Checked | By hash, Merkle path or certificate |
| | Other `outcome`, `is_payload_missing` | Hint | The trainer asks for a certificate, or sends the same bytes again |
| | `roster_hash` | Hint | It triggers a read of the certified state |
| | `parameters`, `pending_count`, `is_starving` | Hint | They set the times of polls and submits. S comes from the roster |
| | `snapshot_version`, `oldest_version` | Hint | They select among routes, each of which is verified. A failed route demotes the replica |
| | `lost_versions` | Hint | An intermediate version is not announced or evaluated |
| | `last_sequence` | Checked | A starting trainer asks two replicas. A false one in a later poll can make a private trainer pause |
| | `submit_interval_seconds` | Hint | It counts up to 20 s |
| | `is_storage_active`, `unreachable_storage_ids`, `denied_storage_fingerprints` | Hint | They select among the roster's nodes and the replicas |
| Submit | Acknowledgement | Certified | Invalid cosignatures are removed, as from a head |
| | `expected` offset, upload progress | Hint | Three offsets for each attempt; progress counts up to the body's size |
| Any request | Final refusal, its `expected` value | Checked | Two replicas agree. A trainer also asks for the certified outcome |
| | `not_found`, `not_retained`, invalid bytes | Checked | Half of the URLs agree |
| | Transient refusal, interim response | Hint | Another replica is asked |
| State | Pins, evaluation, roster's hash | Certified | With a nonce |
| Roster | All | Checked | The state names it, and it descends from the trusted one |
| Outcome | All | Certified | With a nonce |
| Snapshot | Chunk hashes, version | Certified | The choice of the snapshot is checked against the head's chain |
| Model certificate | All | Certified | |
| Blob, block of records, from a replica, node or relay | All | Checked | By hash |
| `/v1/update-batches` | Envelopes | Checked | Each requested one by its ID, and the others are dropped. One that is absent is then requested singly |
| `/v1/slices` of a storage node | Bundles | Checked | The assembled envelope by its ID and its trainer's signature. One that fails is read from a replica |
| Manifests | For a route | Checked | They lead to the head |
| | A single one, and the pages of an audit or of `follow` | Checked | Two replicas agree, unless only one answers |
| | Those of an aggregator's report | Checked | They must link each verified version to the signed head |
| Verification reports | `reports`, lost numbers | Certified | With a nonce |
| | `first_retained_version` | Hint | A version that it hides stays unverified in the verdict. An aggregator takes the lowest of two |
| | A member's own report | Checked | Two replicas agree |
| Redacted list of updates | All | Checked | Two replicas agree, unless only one answers. No hash covers them, as the audit says |
| Pin list | All | Certified | With a nonce. After a false `not_found`, the request is unsigned, and so has no effect |
| Rollback request | The new version | Checked | It is within 1,024 versions of the head, and two replicas agree, unless only one is reachable. The command then waits for that version's manifest |
| Pin, unpin, reset, roster change | Success | Checked | The certified state must show it |
| Evaluation receipt | An alarm, with its best version | Certified | The state confirms each new one |
| | No alarm, with its best version | Open | Only the trainer's log and `holdout.json` show them. A certificate for each report would cost a round of signatures per trainer |
| Status | Evaluation, pins, `mismatched_versions` | Certified | In `status`, `dashboard` and `follow`, while a quorum answers |
| | Replicas' states | Checked | By most URLs |
| | Missing copies, in an audit | Checked | The replica with the median number of findings counts, and of two the worse |
| | Counts, rates, explanations, `unpin_counts`, `lost_roster_hashes` | Open | They can cause a false warning, or hide one |
| Storage node | Registration results | Hint | The trainer verifies the acknowledgement |
| | Refusal | Hint | The client goes on to other nodes and to the replicas |

## Cost

Medians of 30 calls to three replicas on loopback, on three busy cores. The ranges are those of three alternating runs.

| Call | Release 0.8.0 | With these checks |
|---|---|---|
| A new client's first poll | 45 to 52 ms | 47 to 57 ms |
| A later poll with a nonce | 18 to 21 ms | 15 to 17 ms |
| `get_roster` | 8 to 10 ms | 14 to 16 ms |
| `get_verification_reports` | 7 to 8 ms | 15 to 19 ms |
