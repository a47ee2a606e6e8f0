"""Divides the time of a training loop among its activities. Every moment counts for exactly one."""

import contextlib
import enum
import time
from collections import defaultdict
from collections.abc import Callable, Iterator


class Activity(enum.StrEnum):
    TRAINING = "training"
    """Everything outside the SDK's calls."""
    LOADING = "loading"
    """`synchronize`, with any wait for a download."""
    ENCODING = "encoding"
    """`submit`, with the write to the outbox."""
    HASHING = "hashing"
    """The test bed's check of the model, which a real trainer omits."""
    PACING = "pacing"
    """Sleep that stretches the steps over the work period. It stands for a slower trainer's computation."""
    OUTCOME = "outcome"
    """The next update waits for the outcome of the previous one."""


class ActivityTimer:
    """Use it from one thread."""

    def __init__(
        self, get_time: Callable[[], float] = time.monotonic, get_cpu_time: Callable[[], float] = time.thread_time
    ) -> None:
        self._get_time, self._get_cpu_time = get_time, get_cpu_time
        self._activity, self._start_time, self._start_cpu_time = Activity.TRAINING, get_time(), get_cpu_time()
        self._seconds: dict[str, float] = defaultdict(float)
        self._cpu_seconds: dict[str, float] = defaultdict(float)

    @contextlib.contextmanager
    def measure_activity(self, activity: Activity) -> Iterator[None]:
        outer_activity = self._activity
        self._switch_activity(activity)
        try:
            yield
        finally:
            self._switch_activity(outer_activity)

    def take_totals(self) -> tuple[dict[str, float], dict[str, float]]:
        """Return the wall time and the CPU time of each activity since the last call, to the millisecond."""
        self._switch_activity(self._activity)
        seconds, cpu_seconds = (
            {name: round(totals.pop(name), 3) for name in list(totals)} for totals in (self._seconds, self._cpu_seconds)
        )
        return seconds, cpu_seconds

    def _switch_activity(self, activity: Activity) -> None:
        now, cpu_time = self._get_time(), self._get_cpu_time()
        self._seconds[self._activity.value] += now - self._start_time
        self._cpu_seconds[self._activity.value] += cpu_time - self._start_cpu_time
        self._activity, self._start_time, self._start_cpu_time = activity, now, cpu_time
