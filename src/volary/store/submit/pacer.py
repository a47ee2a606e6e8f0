"""Lengthens the trainers' submit interval while updates queue in the store (journal/submit-pacing.md).

Invariant: the interval stays within the roster's range, whatever the peers report. It affects only speed.
"""

import math
import statistics
from collections import deque
from collections.abc import Sequence

from volary.protocol.messages import ReplicaHealth
from volary.protocol.submit_rate import DESIGN_INTERVAL_SECONDS, compute_roster_interval
from volary.store.peers.latency import compute_majority_latencies

MIN_UPDATES_PER_SECOND = 50
"""Saves that are slow at this rate are not slow because of it."""
TARGET_SAVE_SECONDS = 0.08
_ROUND_TRIPS_PER_SAVE = 4
_MAX_ROUND_TRIP_GROWTH = 1e-4
"""Seconds per second. Load also delays heartbeats, and must not raise the target."""
_SAMPLE_WINDOW_SECONDS = 1.0
_GAIN = 1.0
_DECAY_SECONDS = 15.0
"""Makes the replicas' intervals converge, and bounds the cost of saves that are slow at any rate."""
_MAX_GROWTH = 0.5
"""Seconds per second. At 1, no update would become due."""
_MAX_DECLINE = 0.25
"""Seconds per second. Each decrease makes further trainers due at once."""


class SubmitPacer:
    def __init__(self) -> None:
        self.interval_seconds = 0.0
        self.save_seconds: float | None = None
        """The median of this replica's recent saves. None: it had none."""
        self._samples: deque[tuple[float, float]] = deque()
        self._update_time: float | None = None
        self._round_trip_seconds = math.inf

    def observe_save(self, now: float, seconds: float) -> None:
        self._samples.append((now, seconds))

    def update_interval(self, now: float, replicas: Sequence[ReplicaHealth], trainer_count: int, version: int) -> None:
        """`replicas` includes this one."""
        while self._samples and self._samples[0][0] < now - _SAMPLE_WINDOW_SECONDS:
            self._samples.popleft()
        self.save_seconds = statistics.median(seconds for _, seconds in self._samples) if self._samples else None
        elapsed_seconds = 0.0 if self._update_time is None else min(now - self._update_time, _SAMPLE_WINDOW_SECONDS)
        self._update_time = now

        min_seconds = compute_roster_interval(trainer_count, version)
        max_seconds = min(trainer_count / MIN_UPDATES_PER_SECOND, DESIGN_INTERVAL_SECONDS)
        excess_seconds = _get_median_save_seconds(replicas) - self._update_target(replicas, elapsed_seconds)
        slope = _GAIN * excess_seconds - (self.interval_seconds - min_seconds) / _DECAY_SECONDS
        seconds = self.interval_seconds + elapsed_seconds * min(_MAX_GROWTH, max(-_MAX_DECLINE, slope))
        self.interval_seconds = min(max_seconds, max(min_seconds, seconds))

    def _update_target(self, replicas: Sequence[ReplicaHealth], elapsed_seconds: float) -> float:
        """Return the duration of a save that waits in no queue."""
        latencies = [seconds for seconds in compute_majority_latencies(replicas).values() if seconds > 0]
        if not latencies:
            return TARGET_SAVE_SECONDS
        max_seconds = self._round_trip_seconds + _MAX_ROUND_TRIP_GROWTH * elapsed_seconds
        self._round_trip_seconds = min(statistics.median_low(latencies), max_seconds)
        return TARGET_SAVE_SECONDS + _ROUND_TRIPS_PER_SAVE * self._round_trip_seconds


def _get_median_save_seconds(replicas: Sequence[ReplicaHealth]) -> float:
    """The lower median ignores one slow or lying replica as soon as another one saves updates."""
    durations = [health.save_seconds for health in replicas if health.save_seconds is not None]
    return statistics.median_low(durations or [0.0])
