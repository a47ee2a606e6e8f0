"""Federated evaluation: what trainers report, and what the store publishes."""

from enum import StrEnum
from typing import Annotated, Literal, TypeAlias

import msgspec

from volary.protocol.encoding import Count, PositiveCount

Share: TypeAlias = Annotated[float, msgspec.Meta(ge=0, le=1)]
HoldoutSplit: TypeAlias = Literal["time", "random"]
"""`time`: the held-out records are later than the training records."""


class AlarmKind(StrEnum):
    REGRESSION = "regression"
    BACKDOOR = "backdoor"


class EvaluationReport(msgspec.Struct, frozen=True, tag=True):
    """One trainer's figures for one version, sent as the body of a `Signed`. Only replicas see it."""

    version: PositiveCount
    holdout_id: Count
    """Only figures of the same holdout are compared."""
    fraud_count: PositiveCount
    auprc: Share
    trigger_loss: Share | None = None
    """The fall in recall under the strongest trigger found, beyond that of honest training. None: no search."""
    earlier_auprcs: Annotated[tuple[tuple[PositiveCount, Share], ...], msgspec.Meta(max_length=3)] = ()
    """Earlier versions, each with its AUPRC on this holdout. They relate a new holdout to the published figures."""
    split: HoldoutSplit = "random"


class EvaluationReceipt(msgspec.Struct, frozen=True):
    best_version: int | None
    alarms: tuple[AlarmKind, ...]
    """The active ones."""
    reset_version: int
    """Of the last reset or rollback. The trigger probe compares no version with an earlier one."""
    max_reference_version: int | None = None
    """During a backdoor alarm: the last version that precedes it. An undone one serves as a reference too."""


class VersionQuality(msgspec.Struct, frozen=True):
    """The combination of all reports on one version."""

    version: int
    time: float
    """Unix time of the combination."""
    auprc: float
    reporter_count: int


class Alarm(msgspec.Struct, frozen=True):
    kind: AlarmKind
    version: int
    """The version whose reports raised the alarm."""
    time: float
    end_version: int | None = None
    """The version whose reports ended the alarm. None while it is active."""


class EvaluationStatus(msgspec.Struct, frozen=True):
    """Every member may read it, so it holds no figure of a single trainer or bank."""

    versions: tuple[VersionQuality, ...] = ()
    """The most recently evaluated versions, oldest first."""
    best: VersionQuality | None = None
    """The version to deploy. Retention keeps it."""
    alarms: tuple[Alarm, ...] = ()
    """The most recent alarms, oldest first."""
    recent_times: tuple[tuple[int, float], ...] = ()
    """The version and Unix time of the last evaluations, also of those that a rollback or a reset has removed."""
    has_few_frauds: bool = False
    """If true, each `auprc` derives from so few frauds that it is no estimate of the quality. Do not show it."""

    @property
    def active_alarms(self) -> tuple[Alarm, ...]:
        return tuple(alarm for alarm in self.alarms if alarm.end_version is None)
