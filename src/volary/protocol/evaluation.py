"""Federated evaluation: what trainers report, and what the store publishes."""

from enum import StrEnum
from typing import Annotated, Literal, TypeAlias

import msgspec
from msgspec import UNSET, UnsetType

from volary.protocol.encoding import Count, PositiveCount

Share: TypeAlias = Annotated[float, msgspec.Meta(ge=0, le=1)]
HoldoutSplit: TypeAlias = Literal["time", "random"]
"""`time`: the held-out records are later than the training records."""

MAX_EARLIER_VERSION_COUNT = 3
ERROR_PER_FRAUD = 0.5
"""Divided by the square root of a fraud count: the largest standard error of an AUPRC."""
MAX_CANDIDATE_FALL = 0.01
"""Of AUPRC. `volary follow` deploys only versions whose fall from the best version is smaller."""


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
    earlier_auprcs: Annotated[
        tuple[tuple[PositiveCount, Share], ...], msgspec.Meta(max_length=MAX_EARLIER_VERSION_COUNT)
    ] = ()
    """The best version and those that may have replaced it, each with its AUPRC on this holdout."""
    split: HoldoutSplit = "random"
    peak_auprc: Share | UnsetType = UNSET
    """The highest AUPRC of any best version since the last rollback or reset, carried over to this holdout."""
    sampling_error: Share | UnsetType = UNSET
    """The standard error that `auprc` has because the legitimate records are a sample."""

    @property
    def effective_fraud_count(self) -> float:
        """The fraud count at which an AUPRC on all legitimate records has the same standard error."""
        error_ratio = (self.sampling_error or 0.0) / ERROR_PER_FRAUD
        return self.fraud_count / (1 + self.fraud_count * error_ratio * error_ratio)


class EvaluationReset(msgspec.Struct, frozen=True, tag=True):
    """An admin's request to forget every figure, alarm and best version, sent as the body of a `Signed`."""

    version: Count
    """The head. The request has no effect after a reset at this version or a later one."""


class EvaluationReceipt(msgspec.Struct, frozen=True):
    best_version: int | None
    alarms: tuple[AlarmKind, ...]
    """The active ones."""
    reset_version: int
    """Of the last reset or rollback. The trigger probe compares no version with an earlier one."""
    max_reference_version: int | None = None
    """During a backdoor alarm: the last version that precedes it. An undone one serves as a reference too."""
    evaluated_version: int = 0
    """No version up to this one can still become the best."""
    needs_pairs: bool = False
    """The comparison needs this trainer's figure on the best version, so it downloads that if it lacks it."""
    rollbacks: tuple[tuple[int, int], ...] = ()
    """The last ones, oldest first: each one's own version and the version that it restores."""


class VersionQuality(msgspec.Struct, frozen=True):
    """The combination of all reports on one version."""

    version: int
    time: float
    """Unix time of the combination."""
    auprc: float
    reporter_count: int
    split: HoldoutSplit | Literal["mixed"] = "random"
    time_split_count: int = 0
    """The reporters whose holdout is later than their training records."""
    has_few_frauds: bool = False
    baseline_version: int | None = None
    """The best version at that time. None if too few trainers have scored both; likewise `change`."""
    change: float | None = None
    """From `baseline_version`, on the same holdouts."""
    pair_count: int = 0
    auprc_margin: float | None = None
    """The largest effect of f false reports on `auprc`, plus two standard errors. Release 0.7.0 stored none."""

    def describe_split(self) -> str:
        if self.split == "mixed":
            return f"split by time at {self.time_split_count} of {self.reporter_count} trainers, and otherwise random"
        return (
            "split by time"
            if self.split == "time"
            else "random split, which can overstate the quality on later records"
        )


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
    """The version to deploy, as measured on the newest holdouts. Retention keeps it."""
    alarms: tuple[Alarm, ...] = ()
    """The most recent alarms, oldest first."""
    recent_times: tuple[tuple[int, float], ...] = ()
    """The version and Unix time of the last evaluations, also of those that a rollback or a reset has removed."""
    has_few_frauds: bool = False
    """If true, the newest or the best `auprc` derives from too few frauds to estimate the quality. Do not show it."""

    @property
    def active_alarms(self) -> tuple[Alarm, ...]:
        return tuple(alarm for alarm in self.alarms if alarm.end_version is None)
