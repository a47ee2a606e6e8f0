"""Bounds the memory and the time that the requests of one member can occupy in a replica or a storage node."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, field

from aiohttp import web

from volary.identity.certificates import Identity
from volary.protocol.errors import Reason, RefusalError
from volary.store.api.messages import check_body_size


@dataclass(kw_only=True)
class RequestLimits:
    max_bytes_per_caller: int
    """Of the requests and responses in transit."""
    min_request_bytes: int
    """Each request counts at least this much, which limits their number."""
    timeout: float
    """Includes the transfer of both bodies."""
    _sizes: Counter[str] = field(default_factory=Counter, init=False)

    async def handle_request(
        self,
        handler: Callable[[web.Request, Identity], Awaitable[web.StreamResponse]],
        max_size: int,
        request: web.Request,
        caller: Identity,
    ) -> web.StreamResponse:
        size = check_body_size(request, max_size)
        with self._reserve_bytes(caller.member_id, max(size, self.min_request_bytes)):
            try:
                async with asyncio.timeout(self.timeout) as timeout:
                    response = await handler(request, caller)
                    if not response.prepared:
                        with self._reserve_bytes(caller.member_id, response.content_length or 0):
                            await response.prepare(request)
                            await response.write_eof()
            except TimeoutError:
                if not timeout.expired():
                    raise
                if request.transport is not None:
                    request.transport.abort()
                raise ConnectionResetError from None
        return response

    @contextlib.contextmanager
    def _reserve_bytes(self, member_id: str, size: int) -> Iterator[None]:
        if self._sizes[member_id] + size > self.max_bytes_per_caller:
            raise RefusalError(Reason.RATE_LIMITED, f"{member_id} has {self._sizes[member_id]} bytes in transit")
        self._sizes[member_id] += size
        try:
            yield
        finally:
            self._sizes[member_id] -= size
