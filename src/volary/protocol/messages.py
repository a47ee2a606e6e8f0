"""JSON bodies and query strings of the HTTP API, version 1. docs/http-api.md lists the endpoints."""

from collections.abc import Sequence
from enum import StrEnum
from typing import Annotated

import msgspec

from volary.protocol.chain import Seal
from volary.protocol.durability import Inventory, VersionCopies
from volary.protocol.encoding import Count, Hash, PositiveCount, compute_hash
from volary.protocol.errors import Reason
from volary.protocol.evaluation import EvaluationStatus
from volary.protocol.monitoring import ExpiringCertificates, Health, Rates, StorageStatus, TrainerActivity
from volary.protocol.participation import WaitingEnrolment
from volary.protocol.roster import Parameters, Signed
from volary.protocol.update import BufferEntry, Nonce, SliceRoot
from volary.protocol.version_ranges import VersionRanges

MAX_POLL_SECONDS = 60.0
MAX_WARM_UP_BYTES = 2**18
MAX_MANIFESTS_PER_REQUEST = 1024
CHAIN_HEADER = "Volary-Chain"
"""The percent-encoded `chain_id` that a client expects."""
HOLD_HEADER = "Volary-Hold"
"""The seconds for which the client expects no answer. After them, an overloaded server sends interim responses."""


class Refusal(msgspec.Struct, frozen=True, omit_defaults=True):
    """The body of every response with status 400 or above."""

    reason: Reason
    message: str
    expected: int | None = None


class SubmitQuery(msgspec.Struct, frozen=True):
    """The request body is the payload from `offset` to `payload_size`."""

    sequence: PositiveCount
    base_version: Count
    payload_hash: Hash
    payload_size: Count
    offset: Count = 0
    nonce: Nonce = ""
    rebased_version: Count = 0
    signature: Annotated[str, msgspec.Meta(pattern=r"\A([0-9a-f]{2}){0,80}\Z")] = ""
    """The trainer's on the `UpdateStatement`, in hexadecimal. With it, the acknowledgement is a quorum certificate."""
    slice_root: SliceRoot = ""
    waited_seconds: Count = 0
    """Since the first attempt, or the last admission. A busy storage node admits the update that has waited longest."""


class QuorumQuery(msgspec.Struct, frozen=True, omit_defaults=True):
    needs_quorum: bool = False
    """Asks for a quorum certificate. A client of release 0.7.0 takes one replica's word."""
    nonce: Nonce = ""
    min_version: Count = 0
    """Of an outcome. An earlier one may be `unknown`, which spares the search of the archive."""


class UploadProgress(msgspec.Struct, frozen=True):
    offset: int


class Acknowledgement(msgspec.Struct, frozen=True, tag=True):
    """Sent as the body of a `Signed`."""

    epoch: int
    update_id: str
    trainer: str
    sequence: int
    base_version: int


class Head(msgspec.Struct, frozen=True, tag=True):
    """Sent as the body of a `Signed`. `epoch` rises only with a restore."""

    epoch: int
    version: int
    hash: str


class HeadStatement(Head, frozen=True, tag="Head"):
    """The form in which replicas sign a `Head`."""

    rollback_version: int = 0
    """The newest rollback up to this version, or 0."""
    nonce: Nonce = ""
    """A client's, or `combine_nonces` of several. No later version was committed before the client chose it."""
    outcome_root: str = ""
    """Of this version's `OutcomeTree`. Empty: the statement vouches for no outcome."""


class UpdateState(StrEnum):
    UNKNOWN = "unknown"
    PENDING = "pending"
    MERGED = "merged"
    REJECTED = "rejected"


class Outcome(msgspec.Struct, frozen=True, omit_defaults=True):
    update_id: str
    state: UpdateState
    trainer: str | None = None
    version: int | None = None
    weight: float | None = None
    reason: str | None = None
    is_payload_missing: bool = False
    """The update is pending but no reachable replica holds it: its trainer submits the same bytes again."""
    scale: float | None = None
    """A merged update entered the merge with `weight` times `scale`. None before rule version 6."""


class OutcomeProof(msgspec.Struct, frozen=True):
    """The Merkle path from an outcome to `HeadStatement.outcome_root`."""

    salt: bytes
    siblings: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=32)]


class HeadQuery(msgspec.Struct, frozen=True, omit_defaults=True):
    """The poll returns once the head is above `after`, or `is_starving` differs from the store's, or on timeout."""

    after: int = -1
    timeout: Annotated[float, msgspec.Meta(ge=0, le=MAX_POLL_SECONDS)] = 0.0
    is_starving: bool | None = None
    """None: do not return early for starvation."""
    update_id: Hash | None = None
    """None with `is_starving` and `needs_quorum`: with a new head, the caller's last update unless it is old."""
    cached_manifest: Hash | None = None
    """The response's manifest is empty if it has this hash; likewise the head's certificate below."""
    cached_certificate: Hash | None = None
    report: str = ""
    """A `TrainerReport` as JSON. Empty: it has the default values."""
    needs_quorum: bool = False
    """As in `QuorumQuery`; likewise `nonce`."""
    nonce: Nonce = ""
    cached_head: Hash | None = None
    """The head has no signatures if its body has this hash."""


class HeadResponse(msgspec.Struct, frozen=True):
    """A quorum vouches for `head`, `manifest`, `rollback_version` and a proven outcome. Other fields are hints."""

    head: Signed
    manifest: bytes
    roster_hash: str
    parameters: Parameters
    pending_count: int
    is_starving: bool
    """Trainers with no pending update submit their partial work."""
    snapshot_version: int
    """The newest snapshot at this replica."""
    oldest_version: int
    """This replica holds the delta of every later version."""
    last_sequence: int
    """Of the calling trainer; 0 if it has none."""
    outcome: Outcome | None
    """Of `HeadQuery.update_id`, as this replica last saw it: `unknown` is final only from the outcome endpoint."""
    rollback_version: int = 0
    """The newest version that is a rollback, or 0. Work on an earlier base must be discarded."""
    lost_versions: VersionRanges = ()
    """Their numbers name no model, so a reader passes through them without using one."""
    outcome_proof: OutcomeProof | None = None
    """With `needs_quorum`, if the head's own version has decided `outcome`."""
    signed_outcome: Signed | None = None
    """With `needs_quorum` and no `outcome_proof`: the `OutcomeStatement` of a final `outcome`, or with a nonce any."""
    nonces: tuple[Nonce, ...] = ()
    """Those of all polls that share the certificate of `head`."""
    is_storage_active: bool = True
    """False if this replica finds too few storage nodes ready, so that a client should not wait for them."""
    unreachable_storage_ids: tuple[str, ...] = ()
    """Storage nodes that this replica cannot reach. A client asks them last."""
    denied_storage_fingerprints: tuple[Hash, ...] = ()
    """Certificates of storage nodes in the roster that a lost roster has revoked."""
    submit_interval_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e9)] = 0.0
    """The store keeps up with one update of each trainer in this time."""


def combine_nonces(nonces: Sequence[str]) -> str:
    """Return a nonce that nobody could have known before each of `nonces` was chosen."""
    return nonces[0] if len(nonces) == 1 else compute_hash(",".join(nonces).encode())[:32]


class Witness(msgspec.Struct, frozen=True):
    """A client's newest signed head and acknowledgement. The store halts if it has lost either."""

    head: Signed | None = None
    acknowledgement: Signed | None = None
    manifest: bytes = b""
    """That of `head`. It shows which numbers a reverted store has used again."""


class SealedBuffer(msgspec.Struct, frozen=True):
    """Names every input of the next step."""

    parent_hash: str
    seal: Seal
    entries: tuple[BufferEntry, ...]


class RollbackRequest(msgspec.Struct, frozen=True):
    version: Count
    head_version: Count
    """As the admin saw it. If a later version already restores `version`, the request is a retry."""
    approval: Signed | None = None
    """The admin's `RollbackApproval`. `StoreClient` adds it."""


class ReplicaHealth(msgspec.Struct, frozen=True):
    member_id: str
    url: str
    state: Annotated[str, msgspec.Meta(pattern=r"\A[a-z_]{1,32}\Z")]
    """`ready`, `starting` (not yet caught up), `repairing` (it serves, but lacks something that the store retains),
    `no_quorum` (it or its etcd member has lost the majority), `disk_full`, `lagging` (it cannot index the head) or
    `unreachable`. A `Status` has `cannot_sign` for a ready one with a `signing_error`."""
    head_version: Count | None = None
    is_metadata_leader: bool = False
    free_disk_bytes: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)] | None = None
    inventory: Inventory | None = None
    etcd_error: str | None = None
    """Why its etcd member does not vote, including etcd's own last error."""
    heartbeat_seconds: dict[str, Annotated[float, msgspec.Meta(ge=0, le=1e9)]] = msgspec.field(default_factory=dict)
    """By peer: the median duration of this replica's recent heartbeats."""
    rule_version: Count | None = None
    """Of the steps that its release computes. None while it is unreachable."""
    is_fetching_payloads: bool = False
    """Its step waits for payloads that it lacks, so another replica should compute the step too."""
    unreachable_storage_ids: tuple[str, ...] = ()
    """The storage nodes that do not answer this replica."""
    save_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e9)] | None = None
    """The median time that it recently took to save an update, without the upload. None: it saved none."""
    ledger_read_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e9)] | None = None
    """The median duration of its recent reads from etcd's quorum. None while it is unreachable."""
    signing_error: str | None = None
    """Why it has not signed the newest head or step that it has checked."""


class Status(msgspec.Struct, frozen=True):
    """Served without a quorum too; the figures are then the last ones that the replica saw."""

    replica: str
    head: Head | None
    seconds_since_commit: float | None
    pending_count: int
    parameters: Parameters | None
    trainer_count: int
    replicas: tuple[ReplicaHealth, ...]
    pinned_versions: tuple[int, ...]
    refused_proposals: dict[str, int]
    """Always empty. A client of release 0.7.0 requires the field."""
    waiting_for: str
    """`updates`, `step`, `payloads`, `quorum`, `disk_space`, `catch_up` or `recovery`."""
    explanation: str
    under_replicated_versions: tuple[VersionCopies, ...] = ()
    """A replica that is unreachable or starting counts as holding no retained version."""
    unrecoverable_versions: VersionRanges = ()
    """Every replica reports that it lacks them."""
    mismatched_versions: dict[str, VersionRanges] = msgspec.field(default_factory=dict)
    """Alarms: by member, the versions that differ from its recomputation. Either it or the store is wrong."""
    unverified_versions: VersionRanges = ()
    """No member has reported a recomputation that equals them."""
    mergeable_count: int | None = None
    """While `waiting_for` is `updates`: the pending updates that count towards K, unlike a stale or revoked one."""
    overdue_versions: VersionRanges = ()
    """Recent versions that the aggregators should have recomputed by now."""
    evaluation: EvaluationStatus = EvaluationStatus()
    age_seconds: float | None = None
    """Since the replica last read the ledger from a quorum. None if it has not since it started."""
    rates: Rates | None = None
    """None if the replica cannot know them; likewise `activity`."""
    activity: TrainerActivity | None = None
    expiring_certificates: ExpiringCertificates | None = None
    health: Health | None = None
    """`assess_health` of the other fields."""
    unpin_counts: tuple[tuple[int, int], ...] = ()
    """The versions that were unpinned last, each with its number of unpins."""
    lost_roster_hashes: tuple[Hash, ...] = ()
    """Clients have presented these after a restore. They revoke certificates that the current roster lists."""
    withdrawn_pins: tuple[int, ...] = ()
    """Pinned versions whose numbers release 0.7.0 has withdrawn. The store retains their parameters until an unpin."""
    authority_expiry_time: float | None = None
    waiting_enrolments: tuple[WaitingEnrolment, ...] = ()
    is_evaluation_confirmed: bool = False
    """Set by the client, once it has replaced `evaluation` with that of a quorum's certificate."""
    storage: StorageStatus | None = None
    """None if the roster has no storage node."""
    accepts_unsigned_updates: bool = False
    """The roster of an upgraded consortium lacks `requires_certificates`."""

    @property
    def is_current(self) -> bool:
        """If not, another replica may know more."""
        return self.waiting_for not in ("quorum", "catch_up")
