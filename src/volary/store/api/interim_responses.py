"""Tells waiting clients that an overloaded server is alive, so that they neither time out nor open new connections.

Invariant: an interim response is written only to a client that has asked for them, and never inside a response.
"""

import asyncio
import time
from collections.abc import Callable

from volary.protocol.messages import MAX_POLL_SECONDS

INTERVAL_SECONDS = 1.0
"""Half of a client's shortest stall timeout."""
CHECK_INTERVAL = 0.2

_MAX_BACKLOG_AGE_SECONDS = 3.0
"""A request that waits without a backlog has another cause, such as a failed disk, so its client should time out."""
_RESPONSE = b"HTTP/1.1 100 Continue\r\n\r\n"


def parse_hold_seconds(header: str | None) -> float | None:
    """Return the value of HOLD_HEADER, or None if it is absent or invalid."""
    try:
        seconds = float(header or "")
    except ValueError:
        return None
    return seconds if 0 <= seconds <= MAX_POLL_SECONDS else None


class InterimResponses:
    def __init__(self, has_backlog: Callable[[], bool], should_keep_clients: Callable[[], bool]) -> None:
        self._has_backlog = has_backlog
        self._should_keep_clients = should_keep_clients
        self._due_times: dict[asyncio.Transport, float] = {}
        self._backlog_time = float("-inf")

    def add_request(self, transport: asyncio.Transport, hold_seconds: float = 0.0) -> None:
        """It may be called again for the same request, once its `hold_seconds` are known."""
        due_time = self._due_times.get(transport, time.monotonic() + INTERVAL_SECONDS)
        self._due_times[transport] = due_time + hold_seconds

    def remove_request(self, transport: asyncio.Transport) -> None:
        self._due_times.pop(transport, None)

    async def send_due_responses(self) -> None:
        now = time.monotonic()
        if self._has_backlog():
            self._backlog_time = now
        if now - self._backlog_time < _MAX_BACKLOG_AGE_SECONDS and self._should_keep_clients():
            for transport, due_time in self._due_times.items():
                if due_time <= now:
                    self._write_response(transport)

    def send_response(self, transport: asyncio.Transport) -> bool:
        """For a request that waits elsewhere than in the backlog. Return whether its client will keep waiting."""
        if is_kept := transport in self._due_times and self._should_keep_clients():
            self._write_response(transport)
        return is_kept

    def _write_response(self, transport: asyncio.Transport) -> None:
        if not transport.is_closing() and not transport.get_write_buffer_size():
            transport.write(_RESPONSE)
            self._due_times[transport] = time.monotonic() + INTERVAL_SECONDS
