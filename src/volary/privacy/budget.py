"""The privacy budget, as intervals of time (journal/differential-privacy.md). No I/O or clock.

Invariant: every step pays with an interval that no other step has, and reads only the partitions whose lifetime covers
it. A partition's lifetime follows from its date and the policy, so its steps' shares sum to at most 1. A process claims
no time from before its own start, so a lost or restored ledger gives no budget back.
"""

import math
from dataclasses import dataclass
from typing import Self

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from volary.protocol.privacy import SECONDS_PER_DAY, PrivacyPolicy

MAX_CLAIM_SECONDS = 900.0
"""The longest work period. Older unclaimed time is lost, which also limits what a resumed snapshot can claim."""
LATER_STEP_FACTOR = 0.1
"""A later partition has a fraction of the first one's records, under the same noise. Steps of full length would replace
the model with that noise, and the rule would grant attackers the same length."""


def compute_start_times(policy: PrivacyPolicy, record_times: ArrayLike) -> NDArray[np.float64]:
    """Return when each record's lifetime begins. Times are Unix seconds, and NaN is a record without a date."""
    days = np.floor(np.asarray(record_times, np.float64) / SECONDS_PER_DAY)
    start_time, period = policy.start_time.timestamp(), policy.partition_days * SECONDS_PER_DAY
    final_times = (days + 1 + policy.label_delay_days) * SECONDS_PER_DAY
    return np.asarray(start_time + period * np.fmax(np.ceil((final_times - start_time) / period), 0))


@dataclass(frozen=True, slots=True)
class Claim:
    """The permission for one noisy step."""

    policy: PrivacyPolicy
    start_time: float
    seconds: float

    @property
    def share(self) -> float:
        """Of the budget of each partition that the step may read."""
        return self.seconds / self.policy.lifetime_seconds

    @property
    def step_factor(self) -> float:
        """Multiply the step by this, after the noise."""
        is_first = self.start_time < self.policy.start_time.timestamp() + self.policy.lifetime_seconds
        return 1.0 if is_first else LATER_STEP_FACTOR

    def select_records(self, start_times: NDArray[np.float64]) -> NDArray[np.bool_]:
        """Return which records the step may read, given their `compute_start_times`."""
        earliest_time = self.start_time + self.seconds - self.policy.lifetime_seconds
        return (earliest_time <= start_times) & (start_times <= self.start_time)

    def describe_pause(self) -> str:
        """Return why `select_records` is empty. A claim that crosses either end of a lifetime reads no record."""
        cause = self.policy.describe_pause(self.start_time) or self.policy.describe_pause(
            self.start_time + self.seconds
        )
        return cause or "training pauses, since no record is in the current partition of the privacy policy"


class Ledger(msgspec.Struct, frozen=True):
    policy: PrivacyPolicy
    spent_time: float = 0.0
    """No time before this can be claimed."""
    last_sequence: int = 0
    """The highest sequence number that an update from the claims so far can have."""
    time_settings: dict[str, str] = {}
    """What gave the records their dates. Other values would give a record a second lifetime."""
    has_spent_budget: bool = True
    """False while every claim was outside the lifetimes, so that any policy may still replace this one."""

    def skip_time(self, time: float) -> Self:
        return msgspec.structs.replace(self, spent_time=max(self.spent_time, time))

    def merge_copy(self, copy: "Ledger") -> Self:
        """`copy` may be of another model, whose sequence numbers are unrelated. The later claim has the policy."""
        earlier, later = (self, copy) if self.spent_time < copy.spent_time else (copy, self)
        settings = later.time_settings | earlier.time_settings
        policy = earlier.policy if earlier.has_spent_budget and not later.has_spent_budget else later.policy
        return type(self)(
            policy, later.spent_time, self.last_sequence, settings, self.has_spent_budget or copy.has_spent_budget
        )

    def claim_time(self, now: float, seconds: float | None = None) -> tuple[Self, Claim | None]:
        """Claim `seconds`, or all unspent time. The claim is None if that much has not passed."""
        start_time = max(self.spent_time, now - max(MAX_CLAIM_SECONDS, seconds or 0))
        seconds = seconds or min(now - start_time, self.policy.lifetime_seconds)
        if seconds <= 0 or start_time + seconds > now:
            return self, None
        ledger = self
        if self.policy.find_pause_end(start_time) is None:
            ledger = msgspec.structs.replace(self, has_spent_budget=True)
        return ledger.skip_time(math.nextafter(start_time + seconds, math.inf)), Claim(self.policy, start_time, seconds)
