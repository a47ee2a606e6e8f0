"""Limits the payloads that are replicated at one time, and leaves further uploads unread while those queue for long.

Without the limit, overload makes every write time out. It follows the observed duration, since the right value
depends on the round trip time and on the CPU, disk and bandwidth that are available (journal/overload.md).
"""

import asyncio
import contextlib
import itertools
from collections import deque
from collections.abc import AsyncIterator

TARGET_SECONDS = 1.0
"""For a replication, and for the wait before it."""
MAX_SAVING_BYTES = 32 * 2**20
_MIN_LIMIT = 2
_MAX_LIMIT = 512
_LIMIT_STEP = 0.5
"""Per payload, so one round of slow replications halves the limit."""
_ADMISSIONS_PER_SAVE = 2
"""Admitting all held uploads at once would take the link from the replication that they wait for."""


class SaveLimiter:
    def __init__(self, max_payload_size: int) -> None:
        self._max_limit = max(_MIN_LIMIT, min(_MAX_LIMIT, MAX_SAVING_BYTES // max_payload_size))
        self.limit: float = max(_MIN_LIMIT, self._max_limit / 2)
        self._active_count = 0
        self._waiters: deque[tuple[float, asyncio.Future[None]]] = deque()
        self._held_uploads: dict[asyncio.Future[None], None] = {}
        """In order of arrival."""

    def has_capacity(self) -> bool:
        return not self._held_uploads and not self._has_backlog()

    async def wait_for_capacity(self) -> None:
        admission = asyncio.get_running_loop().create_future()
        self._held_uploads[admission] = None
        try:
            while not (await asyncio.wait([admission], timeout=TARGET_SECONDS))[0]:
                self._admit_uploads(0 if self._waiters else 1)  # The admitted uploads may never arrive.
        finally:
            self._held_uploads.pop(admission, None)

    def _has_backlog(self) -> bool:
        return bool(self._waiters) and asyncio.get_running_loop().time() - self._waiters[0][0] > TARGET_SECONDS

    def _admit_uploads(self, count: int) -> None:
        for admission in list(itertools.islice(self._held_uploads, count)):
            del self._held_uploads[admission]
            admission.set_result(None)

    @contextlib.asynccontextmanager
    async def reserve_slot(self) -> AsyncIterator[None]:
        loop = asyncio.get_running_loop()
        slot = loop.create_future()
        self._waiters.append((loop.time(), slot))
        self._grant_slots()
        start_time = None
        try:
            await slot
            start_time = loop.time()
            yield
        finally:
            if start_time is not None:
                step = _LIMIT_STEP if loop.time() - start_time <= TARGET_SECONDS else -_LIMIT_STEP
                self.limit = max(_MIN_LIMIT, min(self.limit + step, self._max_limit))
            self._active_count -= not slot.cancelled()
            self._grant_slots()
            self._admit_uploads(0 if self._has_backlog() else _ADMISSIONS_PER_SAVE)

    def _grant_slots(self) -> None:
        while self._waiters and self._active_count < self.limit:
            if not (slot := self._waiters.popleft()[1]).cancelled():
                self._active_count += 1
                slot.set_result(None)
