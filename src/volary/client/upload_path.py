"""A connection for uploads that is open and past TCP's slow start before an update is ready.

On a new connection, 1 MB takes ten round trips instead of two (journal/acknowledgement-latency.md).
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable

from volary.client.failover import ReplicaSet
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request, Transport
from volary.protocol.errors import VolaryError
from volary.protocol.messages import MAX_WARM_UP_BYTES
from volary.retry import SYSTEM_RANDOM

_BODY_SIZES = tuple(MAX_WARM_UP_BYTES >> shift for shift in (4, 3, 2, 1, 0))
_MAX_REQUEST_SECONDS = 0.25
"""A longer one shows a slow link or a busy replica, which would only be burdened by more bytes."""
_MAX_IDLE_SECONDS = 45.0
"""Below the time after which `Transport` closes an idle connection."""
_CHECK_INTERVAL = 0.5
_FAILOVER_SPREAD_SECONDS = 30.0
"""All clients of a failed replica move at once, and their padding would compete with their uploads."""


class UploadPath:
    def __init__(self, transport: Transport, replicas: ReplicaSet, has_padding: bool = True) -> None:
        self._body_sizes = _BODY_SIZES if has_padding else ()
        self._transport = transport
        self._replicas = replicas
        self._active_count = 0
        self._use_time = -math.inf

    async def send_request(self, url: str, request: Request, stall_timeout: float) -> bytes:
        self._active_count += 1
        try:
            return await self._transport.send_request(url, request, stall_timeout)
        finally:
            self._active_count -= 1
            self._use_time = time.monotonic()

    async def maintain_connection(self, is_needed: Callable[[], bool]) -> None:
        warm_url = None
        while is_needed():
            if not self._active_count:
                with contextlib.suppress(VolaryError):
                    if (url := self._replicas.rank_endpoints(is_urgent=True)[0].url) != warm_url:
                        is_failover, warm_url = warm_url is not None, url
                        await asyncio.sleep(SYSTEM_RANDOM.uniform(0, _FAILOVER_SPREAD_SECONDS) if is_failover else 0)
                        await self._grow_congestion_window(url)
                    elif time.monotonic() - self._use_time > _MAX_IDLE_SECONDS:
                        await self._send_padding(url, 0)
            await asyncio.sleep(_CHECK_INTERVAL)

    async def _grow_congestion_window(self, url: str) -> None:
        await self._send_padding(url, 0)
        for size in self._body_sizes:
            if self._active_count or await self._send_padding(url, size) > _MAX_REQUEST_SECONDS:
                return

    async def _send_padding(self, url: str, size: int) -> float:
        """Return the duration of the request."""
        start_time = time.monotonic()
        await self.send_request(
            url,
            Request("POST", "/v1/warm-up", bytes(size), max_size=MAX_MESSAGE_SIZE),
            self._replicas.get_abort_timeout(),
        )
        return time.monotonic() - start_time
