"""Selects the signers that are asked first for a frequent statement. It affects only the cost of a certificate.

A quorum of five replicas needs two requests, and asking every replica takes four.
"""

import math
import time
from collections.abc import Collection
from dataclasses import dataclass

PROBE_INTERVAL = 1.0
"""Once in this time every signer is asked, which finds the fastest ones again."""
MIN_SPARE_DELAY_SECONDS = 0.1
MAX_SPARE_DELAY_SECONDS = 0.5
_SPARE_DELAY_FACTOR = 3
_SMOOTHING_FACTOR = 0.1


@dataclass
class RequestPlan:
    first_ids: Collection[str]
    spare_ids: Collection[str]
    """They are asked after `spare_delay`, or once the first signers' answers are no quorum."""
    spare_delay: float
    start_time: float

    def get_timeout(self) -> float | None:
        return max(0.0, self.start_time + self.spare_delay - time.monotonic()) if self.spare_ids else None

    def take_spare_ids(self) -> Collection[str]:
        spare_ids, self.spare_ids = self.spare_ids, ()
        return spare_ids


class SignerPreference:
    """Prefers the signers that completed the last certificate for which every signer was asked."""

    def __init__(self, probe_interval: float) -> None:
        self._probe_interval = probe_interval
        self._probe_time = -math.inf
        self._preferred_ids: frozenset[str] = frozenset()
        self._mean_seconds = 0.0

    def plan_requests(self, member_ids: Collection[str], threshold: int) -> RequestPlan:
        now, first_ids = time.monotonic(), self._preferred_ids.intersection(member_ids)
        if len(first_ids) < threshold or now - self._probe_time >= self._probe_interval:
            self._probe_time = now
            return RequestPlan(member_ids, (), 0.0, now)
        delay = min(max(_SPARE_DELAY_FACTOR * self._mean_seconds, MIN_SPARE_DELAY_SECONDS), MAX_SPARE_DELAY_SECONDS)
        return RequestPlan(first_ids, [name for name in member_ids if name not in first_ids], delay, now)

    def record_certificate(self, plan: RequestPlan, signer_ids: Collection[str]) -> None:
        self._mean_seconds += _SMOOTHING_FACTOR * (time.monotonic() - plan.start_time - self._mean_seconds)
        if not plan.spare_ids:
            self._preferred_ids = frozenset(signer_ids)
