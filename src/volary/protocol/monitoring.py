"""Health and activity, as the status, the dashboard and the metrics report them."""

from enum import StrEnum

import msgspec

from volary.protocol.encoding import Count


class Severity(StrEnum):
    """In ascending order."""

    HEALTHY = "healthy"
    WARNING = "warning"
    CRITICAL = "critical"

    @property
    def level(self) -> int:
        return list(Severity).index(self)


class ProblemCode(StrEnum):
    UNKNOWN = "unknown"
    OUTAGE = "outage"
    STALLED = "stalled"
    TOO_FEW_TRAINERS = "too_few_trainers"
    INACTIVE_BANK = "inactive_bank"
    WORK_NOT_MERGED = "work_not_merged"
    DATA_PROBLEM = "data_problem"
    REPLICA_NOT_READY = "replica_not_ready"
    STORAGE_NODE_NOT_READY = "storage_node_not_ready"
    UNRECOVERABLE = "unrecoverable"
    ARCHIVE_BACKLOG = "archive_backlog"
    UNDER_REPLICATED = "under_replicated"
    LOST_REVOCATIONS = "lost_revocations"
    CERTIFICATES_NOT_REQUIRED = "certificates_not_required"
    MISMATCH = "mismatch"
    VERIFICATION_BEHIND = "verification_behind"
    QUALITY = "quality"
    EVALUATION_STOPPED = "evaluation_stopped"
    NOT_COMPARED = "not_compared"
    BELOW_BEST = "below_best"
    CERTIFICATE_EXPIRY = "certificate_expiry"
    AUTHORITY_EXPIRY = "authority_expiry"


class Problem(msgspec.Struct, frozen=True):
    code: str
    """A `ProblemCode`, or one that a later release added."""
    severity: Severity
    title: str
    detail: str


class Health(msgspec.Struct, frozen=True):
    severity: Severity
    summary: str
    problems: tuple[Problem, ...]
    """The most severe first."""


class Rates(msgspec.Struct, frozen=True):
    """Over the last minute. Versions that merged nothing do not count."""

    commits_per_minute: float
    merged_updates_per_second: float


class TrainerActivity(msgspec.Struct, frozen=True):
    active_count: int
    """Of every bank. It includes the failing trainers."""
    silent_trainers: tuple[str, ...]
    """Only those that the caller may attribute; likewise `idle_trainers` and `inactive_banks`."""
    idle_trainers: tuple[str, ...]
    inactive_bank_count: int = 0
    """Banks that have trainers, but no active one."""
    inactive_banks: tuple[str, ...] = ()
    failing_count: int = 0
    failing_trainers: dict[str, tuple[str, ...]] = {}
    """The reasons of each one's discards and rejections. Only those that the caller may attribute."""
    data_problem_count: int = 0
    data_problems: dict[str, str] = {}
    """The `DataProblem` of each trainer that has one. Only those that the caller may attribute."""


class ExpiringCertificates(msgspec.Struct, frozen=True):
    """Members whose most recently presented certificate has expired, or will within 30 days."""

    count: int
    first_expiry_time: float
    member_ids: tuple[str, ...]
    """Replicas, and the members that the caller may attribute, in the order of expiry."""


class TrainerState(StrEnum):
    ACTIVE = "active"
    FAILING = "failing"
    """It is connected, but all of its recent work was discarded or rejected."""
    SILENT = "silent"
    """It has not polled or submitted at any replica for 30 s."""
    IDLE = "idle"
    """It polls, but has sent no update for a long time, or although commits have stalled for lack of updates."""
    UNKNOWN = "unknown"
    """It may be connected to a replica that has not shared its contacts."""


class DiscardReason(StrEnum):
    """Why a trainer dropped local work that no version has decided."""

    STALE = "stale"
    ROLLBACK = "rollback"
    WEIGHT_JUMP = "weight_jump"
    SEQUENCE_CONFLICT = "sequence_conflict"
    """Another process with the trainer's certificate has submitted an update."""
    NON_FINITE = "non_finite"
    REFUSED = "refused"
    REQUESTED = "requested"
    """The program passed `discard_work`."""
    OTHER = "other"


class DataProblem(StrEnum):
    REFRESH_FAILED = "refresh_failed"
    NO_RECORDS = "no_records"


class SplitProblem(StrEnum):
    """A data problem that does not stop training."""

    EMPTY_HOLDOUT = "empty_holdout"
    MISDATED_RECORDS = "misdated_records"
    PENDING_LABELS = "pending_labels"
    UNLABELLED_RECORDS = "unlabelled_records"


class TrainerReport(msgspec.Struct, frozen=True, omit_defaults=True):
    """A trainer's own account. It holds only codes and counts, so no path or value leaves the bank."""

    discard_counts: dict[DiscardReason, Count] = {}
    """Since the process started."""
    recent_discard_count: Count = 0
    """Since its last merged update, without those of a rollback."""
    data_problem: DataProblem | None = None
    split_problem: SplitProblem | None = None
    """A separate field, since a replica of release 0.8.0 refuses a poll with an unknown `data_problem`."""


class LastOutcome(msgspec.Struct, frozen=True, array_like=True):
    version: int
    time: int
    weight: float
    reason: str | None
    """None if the update was merged."""


class TrainerSummary(msgspec.Struct, frozen=True, array_like=True):
    """An array, since a browser receives one per trainer at every poll."""

    member_id: str
    state: TrainerState
    seconds_since_contact: int | None
    has_pending_update: bool
    last_outcome: LastOutcome | None
    discard_counts: dict[str, int] = {}
    """By `DiscardReason`, since the trainer's process started."""
    rejection_counts: dict[str, int] = {}
    """By reason, since `TrainerList.first_version`."""
    data_problem: str | None = None


class TrainerList(msgspec.Struct, frozen=True):
    time: float
    """Unix time at the replica."""
    first_version: int
    """The replica does not look for a trainer's last outcome before this version."""
    trainers: list[TrainerSummary]


class StorageNodeHealth(msgspec.Struct, frozen=True):
    member_id: str
    url: str
    state: str
    """`ready`, `disk_full`, `disk_failing`, `read_errors`, `gateway_stalled`, `starting` or `unreachable`. In its own
    status, `no_quorum` without the replicas, and `unreachable` if its main process does not report."""
    update_count: int
    """Updates of which it holds a slice."""
    free_disk_bytes: int | None = None


class StorageStatus(msgspec.Struct, frozen=True):
    nodes: tuple[StorageNodeHealth, ...]
    is_active: bool
    """Three or more nodes are ready. Otherwise the replicas receive the updates and compute the step."""
    under_replicated_count: int
    """Updates with a slice that has fewer than three copies."""
