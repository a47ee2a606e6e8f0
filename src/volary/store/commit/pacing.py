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


class Pacing:
    def __init__(self, ledger: Ledger, get_time: Callable[[], float] = time.monotonic) -> None:
        self._ledger = ledger
        self._get_time = get_time
        self._seal_version = -1
        self._seal_time = self._commit_time = get_time()
        self._mergeable_counts: deque[tuple[float, int]] = deque()
        self.mergeable_count = 0
        self.is_starving = False

    def get_seconds_since_commit(self) -> float:
        """Versions that merged nothing do not count."""
        return self._get_time() - self._commit_time

    def get_delta_byte_budget(self) -> int:
        self._observe_seal()
        seconds = min(self._get_time() - self._seal_time, MAX_BUDGET_SECONDS)
        return max(MIN_DELTA_BYTES, int(seconds * self._ledger.view.roster.parameters.downlink_bytes_per_second))

    def observe_merge(self) -> None:
        self._commit_time = self._get_time()

    def observe_view(self) -> None:
        self._observe_seal()
        view, now = self._ledger.view, self._get_time()
        self.mergeable_count = view.count_mergeable_updates()
        self._mergeable_counts.append((now, self.mergeable_count))
        while self._mergeable_counts[0][0] < now - ARRIVAL_WINDOW_SECONDS:
            self._mergeable_counts.popleft()
        elapsed = self.get_seconds_since_commit()
        if not view.is_sealed and elapsed >= STARVATION_START_SECONDS:
            # The recent rate, not the mean: a burst right after the commit says nothing about later arrivals.
            rate = (self.mergeable_count - self._mergeable_counts[0][1]) / ARRIVAL_WINDOW_SECONDS
            projected_count = self.mergeable_count + rate * max(0.0, STARVATION_HORIZON_SECONDS - elapsed)
            self.is_starving |= projected_count < view.roster.parameters.buffer_size

    def _observe_seal(self) -> None:
        seal = self._ledger.view.seal
        if seal.version == self._seal_version:
            return
        self._seal_time = self._get_time()
        if self._seal_version < 0 and seal.version > 0:
            self._seal_time = self._commit_time = self._seal_time - max(0.0, time.time() - seal.time)
        self._seal_version = seal.version
        self._mergeable_counts.clear()
        self.is_starving = False
