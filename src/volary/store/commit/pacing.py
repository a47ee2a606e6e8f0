"""Decisions that depend on elapsed time. They affect speed only, and use no other node's clock once running."""

import time
from collections import deque
from collections.abc import Callable

from volary.store.ledger.transactions import Ledger

MAX_BUDGET_SECONDS = 30.0
MIN_DELTA_BYTES = 4096
STARVATION_START_SECONDS = 10.0
STARVATION_HORIZON_SECONDS = 20.0
"""Partial work is requested if the buffer will not be full by then. A slow bank needs 25 s more for its uploads."""
ARRIVAL_WINDOW_SECONDS = 3.0


def compute_delta_byte_budget(seconds_since_seal: float, downlink_bytes_per_second: int) -> int:
    return max(MIN_DELTA_BYTES, int(min(seconds_since_seal, MAX_BUDGET_SECONDS) * downlink_bytes_per_second))


class ArrivalForecast:
    """Projects when one buffer will be full."""

    def __init__(self) -> None:
        self._counts: deque[tuple[float, int]] = deque()

    def observe_count(self, now: float, mergeable_count: int) -> None:
        self._counts.append((now, mergeable_count))
        while self._counts[0][0] < now - ARRIVAL_WINDOW_SECONDS:
            self._counts.popleft()

    def is_late(self, seconds_since_commit: float, buffer_size: int) -> bool:
        """Uses the recent rate, not the mean: a burst right after the commit says nothing about later arrivals."""
        count = self._counts[-1][1]
        rate = (count - self._counts[0][1]) / ARRIVAL_WINDOW_SECONDS
        projected_count = count + rate * max(0.0, STARVATION_HORIZON_SECONDS - seconds_since_commit)
        return seconds_since_commit >= STARVATION_START_SECONDS and projected_count < buffer_size


class Pacing:
    def __init__(self, ledger: Ledger, get_time: Callable[[], float] = time.monotonic) -> None:
        self._ledger = ledger
        self._get_time = get_time
        self._seal_version = -1
        self._seal_time = self._commit_time = get_time()
        self._forecast = ArrivalForecast()
        self.mergeable_count = 0
        self.is_starving = False

    def get_seconds_since_commit(self) -> float:
        """Versions that merged nothing do not count."""
        return self._get_time() - self._commit_time

    def get_delta_byte_budget(self) -> int:
        self._observe_seal()
        downlink_rate = self._ledger.view.roster.parameters.downlink_bytes_per_second
        return compute_delta_byte_budget(self._get_time() - self._seal_time, downlink_rate)

    def observe_merge(self, seal_time: float, max_age_seconds: float) -> None:
        """The commit was at most `max_age_seconds` ago, which is long only after a start, a pause or a partition.

        Within that bound it is dated by `seal_time`, a Unix time of another replica.
        """
        self._commit_time = self._get_time() - min(max_age_seconds, max(0.0, time.time() - seal_time))

    def observe_view(self) -> None:
        self._observe_seal()
        view, now = self._ledger.view, self._get_time()
        self.mergeable_count = view.count_mergeable_updates()
        self._forecast.observe_count(now, self.mergeable_count)
        if not view.is_sealed or view.unreachable_ids:
            buffer_size = view.parameters.buffer_size
            self.is_starving |= self._forecast.is_late(self.get_seconds_since_commit(), buffer_size)

    def _observe_seal(self) -> None:
        seal = self._ledger.view.seal
        if seal.version == self._seal_version:
            return
        self._seal_time = self._get_time()
        if self._seal_version < 0 and seal.version > 0:
            self._seal_time -= max(0.0, time.time() - seal.time)
        self._seal_version = seal.version
        self._forecast = ArrivalForecast()
        self.is_starving = False
