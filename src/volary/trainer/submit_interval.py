"""How often `should_submit()` asks for an update, and how large that is (journal/submit-interval.md).

Training is limited by the number of sequential steps, not by the records in each, so updates are as frequent as the
store and the links allow.
"""

import math
import random

from volary.codec.sparse import DEFAULT_DENSITY
from volary.protocol.submit_rate import DESIGN_INTERVAL_SECONDS, compute_interval_share, compute_roster_interval

FIRST_SHARE_RANGE = (0.5, 1.5)
STORE_SHARE_RANGE = (0.5, 1.5)
"""Of the time that a busy store adds, drawn per update. Otherwise its changes would align the trainers into bursts."""
MIN_INTERVAL_SECONDS = 5.0
"""Sustained. Shorter intervals would spend `max_staleness` before a loop that submits every few minutes does so."""
TRAINER_BYTES_PER_SECOND = 55_000
INTERVAL_PER_UPLOAD = 4
"""Trainers that share a link lengthen each other's uploads, and so their own intervals, before they saturate it."""
REDUCED_SHARE = 0.5
"""Of a full update's entries. Twice as many updates of this size teach more than full ones, with the same bytes."""
REDUCED_DENSITY = DEFAULT_DENSITY * REDUCED_SHARE
_SLOW_DOWNLOAD_SHARE = 0.5
"""Of the interval. A link that is as fast in both directions, as in the simulator, never needs more for a delta."""
_MAX_REDUCED_INTERVAL_SHARE = 0.75
"""Of the interval of full updates. If the roster or the configuration allows no shorter one, updates stay full."""


class SubmitTimer:
    """`first_share` of the interval passes before the first update, so that trainers that start together spread out.

    It also follows an update that was later than any such share: an outage releases all trainers together.
    Each `upload_seconds` is the duration of the last upload, scaled to a full update.
    """

    def __init__(self, min_seconds: float | None, first_share: float) -> None:
        """`min_seconds` of None is MIN_INTERVAL_SECONDS, and less during the first versions."""
        self._min_seconds, self._first_share, self._share = min_seconds, first_share, first_share
        self._start_time, self._trainer_count, self._payload_size, self._full_size = math.inf, 0, 0, 0
        self._version, self._store_seconds = math.inf, 0.0
        self._rng, self._store_share = random.Random(first_share), 1.0
        self._previous_upload_seconds = math.inf
        self._download_start_time: float | None = None
        self._download_seconds = self._previous_download_seconds = 0.0

    def record_head(self, version: int, store_seconds: float, has_result: bool = True) -> None:
        """`store_seconds` is the interval that a replica asks for. It is unsigned, so it has a limit.

        The first versions' shorter interval needs `has_result`: the version with the previous update is downloaded.
        An earlier update cannot respond to it, and the filter would penalize that (journal/first-updates.md).
        """
        self._version = version if has_result else math.inf
        self._store_seconds = min(store_seconds, DESIGN_INTERVAL_SECONDS)

    def record_download(self, now: float, has_result: bool) -> None:
        """Measure the time from an outcome to the download of its version. After a slow one, no update precedes it."""
        if has_result:
            self._download_start_time = None
            return
        if self._download_start_time is None:
            self._download_start_time, self._previous_download_seconds = now, self._download_seconds
        self._download_seconds = now - self._download_start_time

    def record_start(self, now: float, trainer_count: int, payload_size: int) -> None:
        """The first work begins. `payload_size` is that of a full update."""
        self._start_time, self._trainer_count = now, trainer_count
        self._payload_size = self._full_size = payload_size

    def record_update(self, now: float, trainer_count: int, payload_size: int, upload_seconds: float) -> None:
        is_late = now > self._start_time + FIRST_SHARE_RANGE[1] * self._get_interval(upload_seconds)
        self._share = self._first_share if is_late else 1.0
        self._store_share, self._previous_upload_seconds = self._rng.uniform(*STORE_SHARE_RANGE), upload_seconds
        self._start_time, self._trainer_count, self._payload_size = now, trainer_count, payload_size

    def get_due_time(self, upload_seconds: float) -> float:
        interval = self._get_interval(upload_seconds)
        is_slow = max(self._download_seconds, self._previous_download_seconds) > _SLOW_DOWNLOAD_SHARE * interval
        return (
            math.inf if is_slow and self._download_start_time is not None else self._start_time + self._share * interval
        )

    def is_update_reduced(self, now: float, upload_seconds: float) -> bool:
        """Return whether an update at `now` has REDUCED_DENSITY. After the interval of full updates, none has."""
        is_early = now < self._start_time + _compute_link_interval(self._full_size, upload_seconds)
        return is_early and self._can_reduce(upload_seconds)

    def _get_interval(self, upload_seconds: float) -> float:
        size_share = REDUCED_SHARE if self._can_reduce(upload_seconds) else 1.0
        payload_size = min(self._payload_size, size_share * self._full_size)
        link_seconds = min(upload_seconds, self._previous_upload_seconds)  # One slow upload may be the store's.
        return max(self._get_min_interval(), _compute_link_interval(payload_size, size_share * link_seconds))

    def _get_min_interval(self) -> float:
        default_seconds = MIN_INTERVAL_SECONDS * compute_interval_share(self._version)
        min_seconds = default_seconds if self._min_seconds is None else self._min_seconds
        roster_seconds = compute_roster_interval(self._trainer_count, self._version)
        return max(min_seconds, roster_seconds + self._store_share * max(0.0, self._store_seconds - roster_seconds))

    def _can_reduce(self, upload_seconds: float) -> bool:
        full_interval = _compute_link_interval(self._full_size, upload_seconds)
        return max(self._get_min_interval(), MIN_INTERVAL_SECONDS) < _MAX_REDUCED_INTERVAL_SHARE * full_interval


def _compute_link_interval(payload_size: float, upload_seconds: float) -> float:
    return max(payload_size / TRAINER_BYTES_PER_SECOND, INTERVAL_PER_UPLOAD * upload_seconds)
