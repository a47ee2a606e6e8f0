"""Federated evaluation: which versions trainers score, what they report, and what the store publishes."""

from enum import StrEnum

import msgspec


class VersionQuality(msgspec.Struct, frozen=True):
    """The combination of all reports on one version."""

    version: int
    time: float
    """Unix time of the combination."""
    auprc: float
    reporter_count: int


class AlarmKind(StrEnum):
    REGRESSION = "regression"
    BACKDOOR = "backdoor"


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

    @property
    def active_alarms(self) -> tuple[Alarm, ...]:
        return tuple(alarm for alarm in self.alarms if alarm.end_version is None)
