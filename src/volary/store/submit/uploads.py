"""Partial uploads and the submit rate limit. A trainer has at most one upload here, so the roster bounds memory."""

import asyncio
import time
from dataclasses import dataclass, field
from typing import Protocol

from volary.protocol.errors import Reason, RefusalError

STALL_TIMEOUT = 20.0
EXPIRY_SECONDS = 60.0


class BodyReader(Protocol):
    async def readany(self) -> bytes:
        """Return the next bytes, or none at the end."""


@dataclass
class _Upload:
    update_id: str
    data: bytearray = field(default_factory=bytearray)
    progress_time: float = field(default_factory=time.monotonic)
    reader: BodyReader | None = None


class Uploads:
    def __init__(self) -> None:
        self._uploads: dict[str, _Upload] = {}

    def get_offset(self, trainer: str, update_id: str) -> int:
        upload = self._uploads.get(trainer)
        return len(upload.data) if upload and upload.update_id == update_id else 0

    async def receive_payload(self, trainer: str, update_id: str, offset: int, size: int, body: BodyReader) -> bytes:
        """Append `body` at `offset`. A newer request of the same trainer takes over, since this one may be dead."""
        upload = self._start_upload(trainer, update_id, offset)
        upload.reader = body
        while chunk := await self._read_chunk(body):
            if self._uploads.get(trainer) is not upload or upload.reader is not body:
                break
            if len(upload.data) + len(chunk) > size:
                del self._uploads[trainer]
                raise RefusalError(Reason.PAYLOAD_TOO_LARGE, f"the body exceeds payload_size, {size}")
            upload.data += chunk
            upload.progress_time = time.monotonic()
        if self._uploads.get(trainer) is not upload or upload.reader is not body:
            raise RefusalError(Reason.UPLOAD_INTERRUPTED, "a newer request of this trainer replaced the upload")
        if len(upload.data) < size:
            message = f"the body ended at byte {len(upload.data)} of payload_size {size}"
            raise RefusalError(Reason.OFFSET_MISMATCH, message, len(upload.data))
        del self._uploads[trainer]
        return bytes(upload.data)

    def _start_upload(self, trainer: str, update_id: str, offset: int) -> _Upload:
        held_size = self.get_offset(trainer, update_id)
        if offset == 0:
            self._uploads[trainer] = _Upload(update_id)
        elif offset > held_size:
            raise RefusalError(Reason.OFFSET_MISMATCH, f"offset is {offset}, this replica holds {held_size}", held_size)
        elif offset < held_size:
            self._uploads[trainer] = _Upload(update_id, self._uploads[trainer].data[:offset])
        return self._uploads[trainer]

    async def _read_chunk(self, body: BodyReader) -> bytes:
        try:
            async with asyncio.timeout(STALL_TIMEOUT):
                return await body.readany()
        except OSError as error:
            raise RefusalError(Reason.UPLOAD_INTERRUPTED, f"the body stopped: {type(error).__name__}") from error

    def discard_expired(self) -> None:
        cutoff = time.monotonic() - EXPIRY_SECONDS
        self._uploads = {trainer: upload for trainer, upload in self._uploads.items() if upload.progress_time > cutoff}


class RateLimiter:
    """Generic cell rate algorithm, with a burst of BURST_SECONDS of the rate."""

    BURST_SECONDS = 2.0

    def __init__(self, unit: str) -> None:
        self._unit = unit
        self._next_times: dict[str, float] = {}

    def check_rate(self, key: str, units_per_second: float, unit_count: int = 1) -> None:
        now = time.monotonic()
        next_time = max(self._next_times.get(key, now), now)
        if next_time - now > self.BURST_SECONDS:
            raise RefusalError(Reason.RATE_LIMITED, f"{key} is limited to {units_per_second:g} {self._unit} a second")
        self._next_times[key] = next_time + unit_count / units_per_second
