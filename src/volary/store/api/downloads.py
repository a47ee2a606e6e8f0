"""Sends blobs to members at a bounded total rate.

After a commit every bank asks for the delta at once. Unbounded, that burst fills the replica's link and delays the
replication that acknowledgements wait for (journal/store-throughput.md).
"""

import asyncio
import time

from aiohttp import web

from volary.protocol.errors import Reason, RefusalError

_SLICE_SIZE = 64 * 1024
_BURST_SECONDS = 0.01


class DownloadPacer:
    """Concurrent downloads take turns slice by slice. One that waits for a slow link uses none of the rate."""

    def __init__(self, bytes_per_second: float) -> None:
        self._bytes_per_second = bytes_per_second
        self._next_time = 0.0

    async def _wait_for_turn(self, size: int) -> None:
        now = time.monotonic()
        start_time = max(self._next_time, now - _BURST_SECONDS)
        self._next_time = start_time + size / self._bytes_per_second
        if start_time > now:
            try:
                await asyncio.sleep(start_time - now)
            except asyncio.CancelledError:
                # Otherwise abandoned downloads would reserve the rate for any time ahead.
                self._next_time -= size / self._bytes_per_second
                raise

    async def send_blob(self, request: web.Request, data: bytes) -> web.StreamResponse:
        """Send `data`, or the part that the request's Range header names."""
        try:
            start, stop, _ = request.http_range.indices(len(data))
        except ValueError as error:
            raise RefusalError(Reason.BAD_REQUEST, f"invalid Range header: {error}") from error
        body = memoryview(data)[start:stop]
        is_whole = len(body) == len(data)
        headers = {} if is_whole else {"Content-Range": f"bytes {start}-{stop - 1}/{len(data)}"}
        response = web.StreamResponse(status=200 if is_whole else 206, headers=headers)
        response.content_length = len(body)
        await response.prepare(request)
        for offset in range(0, len(body), _SLICE_SIZE):
            part = body[offset : offset + _SLICE_SIZE]
            await self._wait_for_turn(len(part))
            await response.write(part)
        await response.write_eof()
        return response
