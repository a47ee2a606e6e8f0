"""Bounds the memory and the time that one replica or storage node can occupy in this node's main process."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator

from aiohttp import web

from volary.identity.certificates import Identity
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.storage import MAX_STEP_BYTES

MAX_BYTES_PER_CALLER = 2 * MAX_STEP_BYTES
"""Of the requests and responses in transit."""
REQUEST_TIMEOUT_SECONDS = 60.0
"""Includes the transfer of both bodies."""

_MIN_REQUEST_BYTES = 2**20
"""Each request counts at least this much, which limits their number."""


class RequestLimits:
    def __init__(self) -> None:
        self._sizes: Counter[str] = Counter()

    async def handle_request(
        self,
        handler: Callable[[web.Request, Identity], Awaitable[web.Response]],
        max_size: int,
        request: web.Request,
        caller: Identity,
    ) -> web.Response:
        if (size := request.content_length or 0) > max_size:
            raise RefusalError(Reason.PAYLOAD_TOO_LARGE, f"the body has {size} bytes, the limit is {max_size}")
        try:
            with self._reserve_bytes(caller.member_id, max(size, _MIN_REQUEST_BYTES)):
                async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                    response = await handler(request, caller)
                    with self._reserve_bytes(caller.member_id, response.content_length or 0):
                        await response.prepare(request)
                        await response.write_eof()
        except TimeoutError:
            if request.transport is not None:
                request.transport.abort()
            raise ConnectionResetError from None
        return response

    @contextlib.contextmanager
    def _reserve_bytes(self, member_id: str, size: int) -> Iterator[None]:
        if self._sizes[member_id] + size > MAX_BYTES_PER_CALLER:
            raise RefusalError(Reason.RATE_LIMITED, f"{member_id} has {self._sizes[member_id]} bytes in transit")
        self._sizes[member_id] += size
        try:
            yield
        finally:
            self._sizes[member_id] -= size
