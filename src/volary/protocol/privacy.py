"""The terms of record-level differential privacy, in a roster or in a trainer's configuration (docs/privacy.md)."""

import datetime
from typing import Annotated, Self

import msgspec

SECONDS_PER_HOUR, SECONDS_PER_DAY = 3600, 86_400
DEFAULT_EPSILON = 3.0
DEFAULT_DELTA = 1e-8
DEFAULT_LIFETIME_HOURS = 1.0
MAX_LIFETIME_HOURS = 2.0
"""Longer ones give honest updates less signal, and attackers more steps (journal/differential-privacy.md)."""
DEFAULT_PARTITION_DAYS = 90
MIN_PARTITION_DAYS = 30
"""A partition of fewer days has too few frauds for the noise of one lifetime."""
DEFAULT_LABEL_DELAY_DAYS = 120.0


class PrivacyPolicy(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """All updates together are (`epsilon`, `delta`)-differentially private for the addition or removal of a record.

    A partition's lifetime begins at `start_time`, and then every `partition_days`. It has the records whose labels have
    become final since the previous one began, and spends their budget evenly. Between lifetimes, no trainer has work.
    """

    start_time: Annotated[datetime.datetime, msgspec.Meta(tz=True)]
    """Of the first partition, which also has the records without a date."""
    epsilon: Annotated[float, msgspec.Meta(ge=0.1, le=100)] = DEFAULT_EPSILON
    delta: Annotated[float, msgspec.Meta(ge=1e-15, le=1e-4)] = DEFAULT_DELTA
    lifetime_hours: Annotated[float, msgspec.Meta(gt=0, le=MAX_LIFETIME_HOURS)] = DEFAULT_LIFETIME_HOURS
    partition_days: Annotated[int, msgspec.Meta(ge=MIN_PARTITION_DAYS, le=3650)] = DEFAULT_PARTITION_DAYS
    label_delay_days: Annotated[float, msgspec.Meta(ge=0, le=3650)] = DEFAULT_LABEL_DELAY_DAYS
    """A record's label is final this long after the end of its UTC day."""
    is_closed: bool = False
    """In a roster: no trainer of this model spends any more, so that a successor can spend the remaining time."""

    @property
    def lifetime_seconds(self) -> float:
        return self.lifetime_hours * SECONDS_PER_HOUR

    def find_pause_end(self, now: float) -> datetime.datetime | None:
        """Return the start of the next lifetime, or None during one. `now` is in Unix seconds."""
        count, seconds = divmod(now - self.start_time.timestamp(), self.partition_days * SECONDS_PER_DAY)
        if count >= 0 and seconds < self.lifetime_seconds:
            return None
        return self.start_time + datetime.timedelta(days=self.partition_days * max(0, count + 1))

    def describe_pause(self, now: float) -> str | None:
        if self.is_closed:
            return "the privacy policy is closed, so this model trains no more"
        if (end_time := self.find_pause_end(now)) is None:
            return None
        return f"the privacy policy pauses training until {end_time.isoformat(timespec='seconds')}"

    def is_as_strict_as(self, other: Self) -> bool:
        return self.epsilon <= other.epsilon and self.delta <= other.delta

    def can_replace(self, other: Self) -> bool:
        """Return whether the partitions' lifetimes stay the same, and no budget grows."""
        schedule = msgspec.structs.replace(self, epsilon=other.epsilon, delta=other.delta, is_closed=other.is_closed)
        return schedule == other and self.is_as_strict_as(other) and self.is_closed >= other.is_closed
