"""Paces the uploads that this node admits, at the rate that the storage nodes can scatter.

Overload then waits at the trainers, before a byte of the payload is sent. The rate follows the time that a scatter
takes, so it needs no knowledge of the other nodes' links, and admissions that nobody uses only make it rise.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Callable

from volary.protocol.errors import Reason, RefusalError
from volary.protocol.storage import ADMISSION_HOLD_SECONDS

TARGET_SCATTER_SECONDS = 0.8
MAX_LATE_SECONDS = 2.5
"""Covers the stall timeout of a failed node, and keeps the queue at a slow one short of its replacement."""
MIN_BYTES_PER_SECOND = 100_000

_BURST_SECONDS = 0.2
_WINDOW_POLL_SECONDS = 0.02
_PROPORTIONAL_GAIN = 0.2
_INTEGRAL_GAIN_PER_SECOND = 0.035
"""Both act on the logarithm of the rate. Without the first, the rate and the queue oscillate (journal/sharding.md)."""
_IDLE_ERROR = 0.4
_IDLE_GAIN_PER_SECOND = 0.4
"""Above _IDLE_ERROR nothing is queued, so the rate recovers faster."""
_MIN_ERROR = -4.0
_THROUGHPUT_SECONDS = 5.0
_MIN_THROUGHPUT_SHARE = 0.7


class _OldestFirstLock:
    def __init__(self) -> None:
        self._start_times: dict[asyncio.Event, float] = {}
        """By the event that grants the lock. The holder is included."""

    @contextlib.asynccontextmanager
    async def acquire(self, start_time: float) -> AsyncIterator[None]:
        self._start_times[grant := asyncio.Event()] = start_time
        if len(self._start_times) == 1:
            grant.set()
        try:
            await grant.wait()
            yield
        finally:
            del self._start_times[grant]
            if grant.is_set() and self._start_times:
                min(self._start_times, key=self._start_times.__getitem__).set()


class UploadPacer:
    def __init__(self, bytes_per_second: float, get_time: Callable[[], float] = time.monotonic) -> None:
        self._base_rate = bytes_per_second
        self._throughput = 0.0
        self._error = 0.0
        """By how much the last scatter was faster than TARGET_SCATTER_SECONDS, as a share of it."""
        self._get_time = get_time
        self.scattering_bytes = 0
        """It stops admissions at once when the nodes slow down, which the rate follows only after a scatter."""
        self.late_bytes = 0
        """Likewise, of the updates that are durable while a late node has yet to store its slices."""
        self._queue = _OldestFirstLock()
        self._next_time = self._sample_time = get_time()

    @property
    def bytes_per_second(self) -> float:
        return self._base_rate * math.exp(_PROPORTIONAL_GAIN * self._error)

    @property
    def is_congested(self) -> bool:
        """Whether the next upload would have to wait."""
        return self._next_time > self._get_time()

    def get_throughput(self) -> float:
        """Return the recent bytes per second of the uploads that were stored."""
        return self._throughput * math.exp((self._sample_time - self._get_time()) / _THROUGHPUT_SECONDS)

    async def wait_for_admission(self, size: int, waited_seconds: float = 0.0) -> None:
        """Raise RefusalError only after ADMISSION_HOLD_SECONDS, so that waiting trainers send few requests.

        A refused trainer keeps its position by `waited_seconds`.
        """
        try:
            async with asyncio.timeout(ADMISSION_HOLD_SECONDS), self._queue.acquire(self._get_time() - waited_seconds):
                while self._is_window_full(size):
                    self._next_time = max(self._next_time, self._get_time() + _WINDOW_POLL_SECONDS)
                    await asyncio.sleep(_WINDOW_POLL_SECONDS)
                if (seconds := self._next_time - self._get_time()) > 0:
                    await asyncio.sleep(seconds)
                self.reserve_bytes(size)
        except TimeoutError:
            message = f"the node admits {self.bytes_per_second:.0f} bytes a second"
            raise RefusalError(Reason.RATE_LIMITED, message) from None

    def _is_window_full(self, size: int) -> bool:
        windows = (self.scattering_bytes, TARGET_SCATTER_SECONDS), (self.late_bytes, MAX_LATE_SECONDS)
        return any(used_size > max(size, self.bytes_per_second * seconds) for used_size, seconds in windows)

    def reserve_bytes(self, size: int) -> float:
        """Return the seconds until the next upload may begin."""
        now = self._get_time()
        start_time = max(self._next_time, now - _BURST_SECONDS)
        self._next_time = start_time + size / self.bytes_per_second
        return max(0.0, self._next_time - now)

    def release_bytes(self, size: int) -> None:
        """Undo `reserve_bytes` for an upload that will not follow."""
        self._next_time -= size / self.bytes_per_second

    def record_scatter(self, seconds: float, stored_size: int) -> None:
        """The rate rises only while uploads wait for it. While a long queue drains, it stays near the throughput."""
        now = self._get_time()
        self._throughput = self.get_throughput() + stored_size / _THROUGHPUT_SECONDS
        self._error = max(_MIN_ERROR, 1 - seconds / TARGET_SCATTER_SECONDS)
        if self._error < 0 or self._next_time > now:
            growth = _INTEGRAL_GAIN_PER_SECOND * self._error + _IDLE_GAIN_PER_SECOND * max(
                0.0, self._error - _IDLE_ERROR
            )
            factor = math.exp(growth * min(1.0, now - self._sample_time))
            self._base_rate = max(
                MIN_BYTES_PER_SECOND, _MIN_THROUGHPUT_SHARE * self._throughput, self._base_rate * factor
            )
        self._sample_time = now
