"""The terms of record-level differential privacy, in a roster or in a trainer's configuration (docs/privacy.md)."""

import datetime
from typing import Annotated, Self

import msgspec

SECONDS_PER_DAY = 86_400
DEFAULT_EPSILON = 3.0
DEFAULT_DELTA = 1e-8
DEFAULT_LIFETIME_DAYS = 30.0
DEFAULT_LABEL_DELAY_DAYS = 120.0


class PrivacyPolicy(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """All updates together are (`epsilon`, `delta`)-differentially private for the addition or removal of a record.

    A partition is the records of one UTC day. It trains for `lifetime_days`, and spends its budget evenly in that time.
    """

    start_time: Annotated[datetime.datetime, msgspec.Meta(tz=True)]
    """When the lifetime of older partitions, and of records without a date, begins."""
    epsilon: Annotated[float, msgspec.Meta(ge=0.1, le=100)] = DEFAULT_EPSILON
    delta: Annotated[float, msgspec.Meta(ge=1e-15, le=1e-4)] = DEFAULT_DELTA
    lifetime_days: Annotated[float, msgspec.Meta(gt=0, le=3650)] = DEFAULT_LIFETIME_DAYS
    label_delay_days: Annotated[float, msgspec.Meta(ge=0, le=3650)] = DEFAULT_LABEL_DELAY_DAYS
    """A partition's lifetime begins this long after the end of its day, when its labels are final."""
    is_closed: bool = False
    """In a roster: no trainer of this model spends any more, so that a successor can spend the remaining time."""

    @property
    def lifetime_seconds(self) -> float:
        return self.lifetime_days * SECONDS_PER_DAY

    def is_as_strict_as(self, other: Self) -> bool:
        return self.epsilon <= other.epsilon and self.delta <= other.delta

    def can_replace(self, other: Self) -> bool:
        """Return whether the partitions' lifetimes stay the same, and no budget grows."""
        schedule = msgspec.structs.replace(self, epsilon=other.epsilon, delta=other.delta, is_closed=other.is_closed)
        return schedule == other and self.is_as_strict_as(other) and self.is_closed >= other.is_closed
