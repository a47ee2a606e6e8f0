# Fields that replicas and storage nodes read from other members

**Problem.** The signed statements held against one lying replica, but the fields beside them were trusted. This list gives
each field one of three marks. [Clients have their own list](fields-that-clients-read.md), which also covers what a storage
node reads as a client of the replicas: heads, rosters and blobs.

- *Certified:* a majority of the replicas, a trainer, an admin or the authority has signed it.
- *Checked:* it is compared with something certified, or counts as one vote of several.
- *Harmless:* a false value costs no more than that member's silence, or changes only a figure for monitoring.

Every response is decoded against a schema, and one that fails is no answer. `store/peers/limits.py` has the sizes and deadlines.

## A replica's answers to a replica

| Answer | Fields | Mark | How |
|---|---|---|---|
| Health | `member_id`, `url` | Checked | Replaced by the roster's |
| | `state`, `is_fetching_payloads` | Harmless | They rank the sender. The next rank commits 3 s later |
| | `heartbeat_seconds` | Checked | Only for other replicas of the roster, and a pair counts with the slower of its two reports |
| | `rule_version`, `inventory.oldest_version` | Checked | One vote for a majority |
| | `head_version`, the rest of `inventory` | Checked | One vote for "a majority has a snapshot". Otherwise only shown |
| | `save_seconds` | Harmless | It can lengthen the submit interval, to at most 20 s |
| | `unreachable_storage_ids` | Harmless | Selects whom to ask for an update |
| | `is_metadata_leader`, `free_disk_bytes`, `etcd_error` | Harmless | Only shown |
| Contacts | Member IDs | Checked | The roster lists them |
| | Ages, expiry times, trainers' reports | Harmless | Finite and in range. They can raise or hide a warning about a trainer or an expiry |
| Statements | `certificate`, signatures | Checked | Against the roster's quorum |
| | Verdicts | Harmless | A quorum needs no faulty signer. `PENDING` can delay a failure by 10 s |
| Blob, batch of blobs, assembled update | Bytes | Checked | By hash. An update also by its trainer's signature |
| | `not_found` | Checked | "Missing" needs a majority, and "destroyed" every replica and node |
| Search | `absent_ids`, `unreadable_ids` | Checked | Likewise. A false "held" delays the rejection of a destroyed update, as silence does |
| Push, confirmation | Success | Checked | One vote for a majority |
| History | Manifests, records | Checked | By hash, from the certified head |
| Checkpoint | Segments | Certified | `CheckpointStatement` |
| Segment part | Bytes | Checked | By hash, from the checkpoint. Its size after decompression is limited |
| Locations | Ordinals, positions | Harmless | At most 16 are read. They never prove an absence |
| Snapshot | `version`, number of chunks | Checked | Against the request, the chain and the genesis |
| | `chunk_hashes` | Checked | Dropped if a replica refutes its `ModelStatement` and no quorum confirms it. A majority's description replaces it later |
| Copy, copy status | Success, `is_intact`, `is_retained`, `is_behind`, `last_pinning_head` | Checked | One vote for a majority |
| Roster | All | Checked | By descent from the own roster, or by the authority's signature on an epoch |
| Reports | `reports` | Certified | By their trainers, whom the roster must list |
| | `cursor` | Harmless | Returned only to its sender |
| Evaluation proposal | Reports, reset | Certified | By trainers or an admin. The signer recomputes the state, and checks `version` and completeness |
| | `time` | Harmless | In range. It dates figures and alarms, and can raise or hide `evaluation_stopped` |
| Supervisor's report | `is_serving`, `is_running`, `members`, `is_learner`, `has_damaged_log`, `is_failing`, `has_io_error`, `directory_state` | Checked | One vote for a majority. They can make a cold start wait, as silence does |
| | `position`, `peer_urls`, `nonce`, `founder_nonces` | **Trusted** | Only at a cold or first start, where they select the logs that etcd may reach. A replica can tell the same lie inside Raft |
| | `etcd_version` | Checked | The oldest among the serving replicas counts |
| | `instance_id`, `fingerprint` | Harmless | They concern only the sender |
| Supervisor's membership | `members`, `requester_url` | Checked | An intact log is given up only if a majority of the others agree. A false list can fail one attempt to rejoin, and the next asks a random peer |
| Supervisor's ledger state, absence | All | Checked | One vote for a majority |
| | `error` | Harmless | At most 64 KiB, and only shown |

## A storage node's answers to a replica or a node

| Answer | Fields | Mark | How |
|---|---|---|---|
| Inventory | `masks` | Checked | One copy among three. Their number is limited |
| | Interim answers | Checked | As the final one. At most 128, within its size limit and deadline |
| | `log_id`, `cursor`, `is_partial`, disk and gateway state | Harmless | They concern only the sender |
| Read | Bundles | Checked | By the slice root, the update's ID and its trainer's signature |
| Push, copy | Success | Checked | One copy among three |
| Step | `output_hashes` | Checked | Two nodes must agree |
| | `small_outputs`, outputs | Checked | By those hashes |
| | `input_count` | Harmless | Selects what the sender receives |

## Requests

| Request | Fields | Mark | How |
|---|---|---|---|
| Statement to sign | Head, step, model, state, reports, checkpoint, evaluation, outcome | Checked | Against the signer's verified chain, ledger and own computation |
| | An acknowledgement's `update_id`, `trainer`, `base_version` | Checked | Against the inbox or the version's record |
| | Its `sequence`, once the update has an outcome | Harmless | No record holds it. The ID covers it, and only the trainer reads it, to compare it with its own |
| | `nonce`; an outcome's `is_payload_missing` | Harmless | The client chooses the first. The second makes a trainer send the same bytes again |
| Witness | Head, acknowledgement | Certified | `base_version` only shortens a successful search |
| Pushed blob or bundle | Bytes | Checked | By hash, and an update by its trainer's signature. Blobs that no version names have a [quota](bugs/replica-filled-its-peers-disks.md) |
| Registration | Header, signature | Certified | By the trainer. The copies come from the inventories |
| Heartbeat | `url` | Harmless | Asked for a roster, which is checked. Before a first start, it can keep a store from being created |
| | `epoch` | Harmless | A caller of an earlier epoch receives the proof of the current one, if that epoch's last roster lists it |
| Proof of a later epoch | Roster, head | Certified | By the authority, and by a majority of that roster |
| Supervisor's request | `member_id` | Checked | Against the caller's certificate |
| | Operation | Checked | A replica can remove only its own stopped voter, or a learner. So it **can keep another from rejoining**, as it can through its own etcd member |
| Replica's call to a node | Copy orders, step inputs | Harmless | Copies are verified, and outputs are keyed by the hashes of their inputs |
| | `denied_fingerprints` | Checked | Two replicas must agree |
| Ledger | All | See [security](../docs/security.md#what-one-lying-replica-can-still-do) | |

## Tests

`tests/store/test_mutated_answers.py` and `tests/storage/test_mutated_node_answers.py` take a true answer of each endpoint,
and replace each field by a missing, extreme, nested or mistyped one. They also flip bits, replay the stale answer, and send an
endless one. After each lie, the honest replica's operation must give the true result. The store then commits under random lies.

**Rejected.** Catching every exception in the background tasks would have hidden this replica's own faults, which must end it.
Checking the evaluation's `time` against the signer's clock would stop the evaluation whenever the clocks disagree.
