"""The aggregator beside a replica: a child process that computes steps from the local blob directory.

It shares the replica's trust, and keeps the step's memory and interpreter lock away from request handling.
"""

import asyncio
import itertools
import sys
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np

from volary.aggregation.step import StepResult
from volary.aggregator.worker import FalseEntryError, compute_version
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import Buffer
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import SealedBuffer
from volary.store.blobs.directory import BlobDirectory, read_blob_file
from volary.store.blobs.payload_log import Location, read_envelope_into
from volary.store.commit.child_process import ChildProcess, prepare_child, receive_message, send_message

STEP_TIMEOUT = 120.0
_MIN_THREADED_READ_SIZE = 128 * 1024


class StepRequest(msgspec.Struct, frozen=True):
    buffer: SealedBuffer
    locations: dict[str, Location | None]


class StepResponse(msgspec.Struct, frozen=True):
    """Either a result, or the blobs that must be fetched first, or an error."""

    result: StepResult | None = None
    missing_blobs: tuple[tuple[BlobKind, str], ...] = ()
    error: str | None = None


class _MissingBlobsError(Exception):
    """`args` holds (kind, name) pairs."""


class StepProcess:
    """Restarts the child whenever it fails, hangs or is interrupted while it computes. No method is reentrant."""

    def __init__(self, directory: BlobDirectory, thread_count: int) -> None:
        self._payloads = directory.payloads
        self._arguments = (str(directory.root), str(thread_count))
        self._child: ChildProcess | None = None

    async def start(self) -> ChildProcess:
        if self._child is None or not self._child.is_idle:
            await self.close()
            self._child = await ChildProcess.start(__name__, *self._arguments)
        return self._child

    async def close(self) -> None:
        child, self._child = self._child, None
        if child is not None:
            await child.close()

    async def run_step(self, buffer: SealedBuffer) -> StepResponse:
        child = await self.start()
        locations = {entry.update_id: self._payloads.find_location(entry.update_id) for entry in buffer.entries}
        try:
            async with asyncio.timeout(STEP_TIMEOUT):
                response = await child.call(StepRequest(buffer, locations), StepResponse)
        except OSError as error:
            await self.close()
            raise UnavailableError(f"the step process failed: {type(error).__name__}") from error
        if response.error is not None:
            raise UnavailableError(response.error)
        return response


def _read_envelopes(
    directory: Path, locations: Mapping[str, Location | None], thread_count: int
) -> list[Buffer | None]:
    """Read into one array, which numpy backs with huge pages: separate buffers cost a page fault for every 4 KiB."""
    sizes = [location.size if location else 0 for location in locations.values()]
    memory = np.empty(sum(sizes), np.uint8).data

    def read_envelope(update_id: str, end: int) -> Buffer | None:
        location = locations[update_id]
        target = memory[end - (location.size if location else 0) : end]
        return target if location and read_envelope_into(directory, update_id, location, target) else None

    with ThreadPoolExecutor(thread_count) as executor:
        is_large = len(memory) >= _MIN_THREADED_READ_SIZE * len(sizes)
        return list((executor.map if is_large else map)(read_envelope, locations, itertools.accumulate(sizes)))


def _run_request(root: Path, request: StepRequest, thread_count: int) -> StepResponse:
    async def read_blobs(kind: BlobKind, names: Sequence[str]) -> list[Buffer]:
        if kind is BlobKind.UPDATE:
            blobs = _read_envelopes(root / kind, {name: request.locations[name] for name in names}, thread_count)
        else:
            blobs = [read_blob_file(root, kind, name) for name in names]
        if missing := [(kind, name) for name, blob in zip(names, blobs, strict=True) if blob is None]:
            raise _MissingBlobsError(*missing)
        return [blob for blob in blobs if blob is not None]

    try:
        return StepResponse(asyncio.run(compute_version(request.buffer, read_blobs, thread_count)))
    except _MissingBlobsError as error:
        return StepResponse(missing_blobs=error.args)
    except (UnavailableError, FalseEntryError) as error:
        return StepResponse(error=str(error))


def _serve_steps(root: Path, thread_count: int) -> None:
    while True:
        send_message(_run_request(root, receive_message(StepRequest), thread_count))


if __name__ == "__main__":
    prepare_child()
    _serve_steps(Path(sys.argv[1]), int(sys.argv[2]))
