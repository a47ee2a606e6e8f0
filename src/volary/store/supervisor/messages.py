"""What supervisors send each other, as `encode_object` bytes."""

from enum import StrEnum

import msgspec

from volary.protocol.messages import VersionHashes
from volary.store.supervisor.wal import LogPosition


class DirectoryState(StrEnum):
    EMPTY = "empty"
    """No log, and no permission to create a cluster."""
    INITIALIZED = "initialized"
    """No log yet; `volary store init` has permitted the creation of a cluster."""
    SUSPECT = "suspect"
    """A log that was copied, restored or damaged: it may lack entries or votes that this member acknowledged."""
    TRUSTED = "trusted"


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """One supervisor's state."""

    directory_state: DirectoryState
    position: LogPosition = LogPosition()
    """Current unless `is_serving`."""
    nonce: str | None = None
    """Identifies the `volary store init` call of an initialized directory."""
    founder_nonces: frozenset[str] = frozenset()
    """The nonces of the directories that created the cluster."""
    is_running: bool = False
    is_serving: bool = False
    """A voting member that has committed a barrier since it started and currently has a leader."""
    peer_urls: frozenset[str] = frozenset()
    """Of the replicas in this supervisor's roster."""
    etcd_version: tuple[int, ...] = ()
    """Empty from releases before 0.6.0."""
    instance_id: str = ""
    """Random for each supervisor process. Empty from releases before 0.7.0, which compare no ledgers or logs."""
    fingerprint: str = ""
    """Of the certificate that the process uses. Empty from releases before 0.7.0."""
    commit_index: int = 0
    """Current unless `is_serving`."""
    was_confirmed: bool = False
    """A majority has confirmed this directory's ledger since its creation, or since `volary etcd trust`."""
    has_waited: bool = False
    """Since it last voted, this process or a majority has waited `unvouched_start_seconds` for a silent replica."""


class EntryDigest(msgspec.Struct, frozen=True):
    log_index: int
    hash: str


class LedgerState(msgspec.Struct, frozen=True):
    """One member's keys and cluster, read after a barrier."""

    revision: int
    hash: str | None
    """Of the keys at the requested revision: None if that is compacted, empty if it is above `revision`."""
    etcd_id: int
    etcd_ids: frozenset[int]
    """Of all members."""
    was_confirmed: bool
    """A majority has had this member's keys since its start."""


class EtcdMember(msgspec.Struct, frozen=True):
    etcd_id: int
    peer_url: str
    is_learner: bool = False


class Membership(msgspec.Struct, frozen=True):
    """The cluster's members, read after a barrier."""

    members: tuple[EtcdMember, ...]
    requester_url: str | None
    """The requester's `peer_url`, or None if the roster does not list it as a replica."""


class GetReport(msgspec.Struct, frozen=True, tag=True):
    """Answered with a Report."""


class GetLedgerState(msgspec.Struct, frozen=True, tag=True):
    """Answered with a LedgerState."""

    revision: int


class CompareLog(msgspec.Struct, frozen=True, tag=True):
    """The requester's last committed entries. The store halts if it lacks `last_write`. Answered with `is_log_lost`."""

    last_entry: EntryDigest
    last_write: EntryDigest | None
    head_version: int
    """The newest version that the requester has indexed."""
    version_hashes: VersionHashes = ()


class GetEntryDigest(msgspec.Struct, frozen=True, tag=True):
    """Answered, also by a stopped member, with the digest of a committed entry unless its log lacks that."""

    log_index: int


class ListMembers(msgspec.Struct, frozen=True, tag=True):
    pass


class AddLearner(msgspec.Struct, frozen=True, tag=True):
    peer_url: str


class RemoveMember(msgspec.Struct, frozen=True, tag=True):
    """Names an etcd ID, which is never reused, so that a delayed duplicate cannot remove the member's successor."""

    etcd_id: int


class PromoteLearner(msgspec.Struct, frozen=True, tag=True):
    etcd_id: int


MembershipOperation = ListMembers | AddLearner | RemoveMember | PromoteLearner
"""Answered with the Membership after the operation."""

Operation = GetReport | GetLedgerState | CompareLog | GetEntryDigest | MembershipOperation


class Request(msgspec.Struct, frozen=True):
    member_id: str
    operation: Operation
    instance_id: str = ""


class Reply(msgspec.Struct, frozen=True):
    """At most one field is set."""

    report: Report | None = None
    membership: Membership | None = None
    ledger_state: LedgerState | None = None
    is_log_lost: bool | None = None
    entry_digest: EntryDigest | None = None
    error: str | None = None
