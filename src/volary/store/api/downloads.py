"""Sends blobs to members at a bounded total rate, which they share equally.

After a commit every bank asks for the delta at once. Unbounded, that burst fills the replica's link and delays the
replication that acknowledgements wait for (journal/store-throughput.md).
"""

from collections import Counter
from collections.abc import Awaitable, Callable

from aiohttp import web

from volary.protocol.errors import Reason, RefusalError
from volary.store.api.fair_queue import FairQueue

MAX_DOWNLOAD_COUNT = 256
GUARANTEED_DOWNLOAD_COUNT = 2
"""Each download holds its blob in memory. From MAX_DOWNLOAD_COUNT in progress, a member may have only this many."""
USABLE_LINK_RATE = 110_000_000
"""In bytes per second, of a 1 Gbps link. The rest is for packet headers, polls and etcd, and keeps its queue short."""
MIN_RATE = 40_000_000

_SLICE_SIZE = 64 * 1024
_MAX_SLICES_PER_WRITE = 4
_MAX_ROUND_SECONDS = 0.5
"""A write takes several slices, which saves CPU time, if every download still gets one within this time."""
_BURST_SECONDS = 0.05
_SLICES_PER_ITERATION = 32
"""With `_BURST_SECONDS`, it sustains MIN_RATE while a busy event loop takes up to 50 ms per iteration."""


class DownloadPacer:
    """Members alternate slice by slice, however many downloads each has. One that waits for its link uses no rate."""

    def __init__(self, bytes_per_second: float | None, get_replication_rate: Callable[[], float] = float) -> None:
        """Without `bytes_per_second`, downloads get the part of the link that `get_replication_rate()` leaves."""
        self.fixed_rate = bytes_per_second
        self._get_replication_rate = get_replication_rate
        self._queue = FairQueue(self._get_rate(), _SLICE_SIZE, _BURST_SECONDS, _SLICES_PER_ITERATION)
        self._counts: Counter[str] = Counter()
        self._unsent_sizes: Counter[str] = Counter()
        self._total_count = 0

    def _get_rate(self) -> float:
        return self.fixed_rate or max(MIN_RATE, USABLE_LINK_RATE - self._get_replication_rate())

    async def send_blob(
        self, request: web.Request, member_id: str, read_data: Callable[[], Awaitable[bytes]]
    ) -> web.StreamResponse:
        """Send the result of `read_data`, or the part that the request's Range header names."""
        if self._total_count >= MAX_DOWNLOAD_COUNT and (count := self._counts[member_id]) >= GUARANTEED_DOWNLOAD_COUNT:
            raise RefusalError(Reason.RATE_LIMITED, f"the replica is busy and {member_id} has {count} downloads")
        self._counts[member_id] += 1
        self._total_count += 1
        unsent_size = 0
        try:
            await self._charge_unsent_bytes(member_id)
            data = await read_data()
            unsent_size = len(data)
            response, body = _create_response(request, data)
            await response.prepare(request)
            while body:
                rate = self._queue.cost_per_second = self._get_rate()
                slice_count = int(rate * _MAX_ROUND_SECONDS / self._total_count / _SLICE_SIZE)
                size = _SLICE_SIZE * max(1, min(slice_count, _MAX_SLICES_PER_WRITE))
                part, body = body[:size], body[size:]
                await self._queue.acquire_share(member_id, len(part))
                unsent_size -= len(part)
                await response.write(part)
            await response.write_eof()
            return response
        finally:
            self._unsent_sizes[member_id] += unsent_size
            self._counts[member_id] -= 1
            self._total_count -= 1

    async def _charge_unsent_bytes(self, member_id: str) -> None:
        """Reading and compressing cost as much for a short range or an abandoned download as for a whole one."""
        while self._unsent_sizes[member_id] >= _SLICE_SIZE:
            await self._queue.acquire_share(member_id, _SLICE_SIZE)
            self._unsent_sizes[member_id] -= _SLICE_SIZE


def _create_response(request: web.Request, data: bytes) -> tuple[web.StreamResponse, memoryview]:
    try:
        start, stop, _ = request.http_range.indices(len(data))
    except ValueError as error:
        raise RefusalError(Reason.BAD_REQUEST, f"invalid Range header: {error}") from error
    # Content-Range cannot describe an empty range. RFC 9110 lets a server ignore the header, and clients expect that.
    body = memoryview(data)[start:stop] or memoryview(data)
    is_whole = len(body) == len(data)
    headers = {} if is_whole else {"Content-Range": f"bytes {start}-{stop - 1}/{len(data)}"}
    response = web.StreamResponse(status=200 if is_whole else 206, headers=headers)
    response.content_length = len(body)
    return response, body
