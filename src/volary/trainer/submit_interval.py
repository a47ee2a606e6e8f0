"""How often `should_submit()` asks for an update (journal/submit-interval.md).

Training is limited by the number of sequential steps, not by the records in each, so updates are as frequent as the
store and the links allow.
"""

import math

FIRST_SHARE_RANGE = (0.5, 1.5)
MIN_INTERVAL_SECONDS = 5.0
"""A version takes about 2 s to commit and reach the trainers. Shorter intervals would also spend `max_staleness`."""
DESIGN_INTERVAL_SECONDS = 20.0
"""The store is sized for one update per trainer in this time, at any roster size and up to 50M parameters."""
UPDATES_PER_SECOND = 125
"""Of all trainers: half of what the store is sized for."""
TRAINER_BYTES_PER_SECOND = 55_000
INTERVAL_PER_UPLOAD = 4
"""Trainers that share a link lengthen each other's uploads, and so their own intervals, before they saturate it."""


def compute_submit_interval(min_seconds: float, trainer_count: int, payload_size: int, upload_seconds: float) -> float:
    """`payload_size` and `upload_seconds` are those of the trainer's last update."""
    roster_seconds = min(trainer_count / UPDATES_PER_SECOND, DESIGN_INTERVAL_SECONDS)
    payload_seconds = payload_size / TRAINER_BYTES_PER_SECOND
    return max(min_seconds, roster_seconds, payload_seconds, INTERVAL_PER_UPLOAD * upload_seconds)


class SubmitTimer:
    """`first_share` of the interval passes before the first update, so that trainers that start together spread out."""

    def __init__(self, min_seconds: float, first_share: float) -> None:
        self._min_seconds, self._share = min_seconds, first_share
        self._start_time, self._trainer_count, self._payload_size = math.inf, 0, 0

    def record_start(self, now: float, trainer_count: int, payload_size: int) -> None:
        """The first work begins. `payload_size` is that of a full update."""
        self._start_time, self._trainer_count, self._payload_size = now, trainer_count, payload_size

    def record_update(self, now: float, trainer_count: int, payload_size: int) -> None:
        self.record_start(now, trainer_count, payload_size)
        self._share = 1.0

    def get_due_time(self, upload_seconds: float) -> float:
        interval = compute_submit_interval(self._min_seconds, self._trainer_count, self._payload_size, upload_seconds)
        return self._start_time + self._share * interval
