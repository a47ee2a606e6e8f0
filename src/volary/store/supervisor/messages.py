"""What supervisors send each other, as `encode_object` bytes."""

from enum import StrEnum
from typing import NamedTuple

import msgspec

from volary.store.supervisor.wal import LogPosition


class DirectoryState(StrEnum):
    EMPTY = "empty"
    """No log, and no permission to create a cluster."""
    INITIALIZED = "initialized"
    """No log yet; `volary store init` has permitted the creation of a cluster."""
    SUSPECT = "suspect"
    """A log that was copied, restored or damaged: it may lack entries or votes that this member acknowledged."""
    TRUSTED = "trusted"


class EtcdMember(msgspec.Struct, frozen=True):
    etcd_id: int
    peer_url: str
    """As in the roster."""
    is_learner: bool = False
    is_aliased: bool = False
    """etcd stores the loopback alias of `peer_url`."""


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """One supervisor's state."""

    directory_state: DirectoryState
    position: LogPosition = LogPosition()
    """Current unless `is_serving`."""
    etcd_id: int = 0
    """Of the log's owner. 0 without a log."""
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
    instance_id: str = ""
    """Random for each supervisor process."""
    fingerprint: str = ""
    """Of the certificate that the process uses."""
    members: tuple[EtcdMember, ...] | None = None
    """etcd's members, as last saved in the directory. None before the first save."""
    is_learner: bool = False
    """The member has never requested its promotion."""
    is_failing: bool = False
    """etcd keeps exiting, and names damage in its files as the cause."""
    has_io_error: bool = False
    """The last read of the directory failed, so `directory_state`, `position` and `members` say nothing about it."""
    has_damaged_log: bool = False
    """It runs, but could not restart, and rejoins once the quorum does not need it."""
    clock_time: float | None = None
    """Of `read_clock`. Release 0.8.0 sends none."""
    start_times: dict[str, float] = {}
    """By peer, of `read_clock`: since then it has asked only with `has_run_record`."""


class ClockOffset(NamedTuple):
    """Bounds a peer's `read_clock` minus the own."""

    min_seconds: float
    max_seconds: float


class Absence(StrEnum):
    """Why a start gate would wait for a replica."""

    STOPPED = "stopped"
    """Its port is closed, or it runs no etcd and cannot read its directory. It passes the gate when it returns."""
    UNREACHABLE = "unreachable"
    """It may be paused or cut off, and then votes at once if it returns within `fence_timeout`."""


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


class Membership(msgspec.Struct, frozen=True):
    """The cluster's members, read after a barrier."""

    members: tuple[EtcdMember, ...]
    requester_url: str | None
    """The requester's `peer_url`, or None if the roster does not list it as a replica."""


class GetReport(msgspec.Struct, frozen=True, tag=True):
    """Answered with a Report."""

    checks_requester: bool = False
    """Refuse a requester that is not the process at its replica's `url`."""
    has_run_record: bool = False
    """If false with `checks_requester`, the requester may begin a run that its earlier run record does not cover."""


class ProbeReplica(msgspec.Struct, frozen=True, tag=True):
    """Answered with the Absence of the replica `member_id`, or with an error if it is present."""

    member_id: str


class GetLedgerState(msgspec.Struct, frozen=True, tag=True):
    """Answered with a LedgerState."""

    revision: int


class CompareLog(msgspec.Struct, frozen=True, tag=True):
    """Sent during a rolling upgrade by the previous release, whose etcd starts only after a false `is_log_lost`."""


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

Operation = GetReport | ProbeReplica | GetLedgerState | CompareLog | MembershipOperation


class Request(msgspec.Struct, frozen=True):
    member_id: str
    operation: Operation
    instance_id: str = ""


class Reply(msgspec.Struct, frozen=True):
    """At most one field is set."""

    report: Report | None = None
    membership: Membership | None = None
    ledger_state: LedgerState | None = None
    absence: Absence | None = None
    is_log_lost: bool | None = None
    error: str | None = None
