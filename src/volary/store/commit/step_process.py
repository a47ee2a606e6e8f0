"""The aggregator beside a replica: a child process that computes steps from the local blob directory.

It shares the replica's trust, and keeps the step's memory and interpreter lock away from request handling.
Messages on its standard input and output are stored objects behind a length prefix. It exits at end of input.
"""

import asyncio
import contextlib
import itertools
import signal
import sys
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from volary.aggregation.step import StepResult
from volary.aggregator.worker import compute_version
from volary.logs import configure_logging
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import Buffer, decode_object, encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import SealedBuffer
from volary.store.blobs.directory import BlobDirectory, read_blob_file
from volary.store.blobs.payload_log import Location, read_envelope_into

STEP_TIMEOUT = 120.0
LENGTH_SIZE = 4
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


def encode_message(value: object) -> bytes:
    data = encode_object(value)
    return len(data).to_bytes(LENGTH_SIZE, "little") + data


async def kill_process(process: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    assert process.stdin is not None and process.stdout is not None
    # Not `communicate`: under uvloop its write to the pipe of a dead child raises RuntimeError.
    process.stdin.close()
    with contextlib.suppress(OSError):
        await process.stdout.read()
    await process.wait()


class StepProcess:
    """Restarts the child whenever it fails, hangs or is interrupted in the middle of a step."""

    def __init__(self, directory: BlobDirectory, thread_count: int) -> None:
        self._payloads = directory.payloads
        self._command = (sys.executable, "-P", "-m", __name__, str(directory.root), str(thread_count))
        self._process: asyncio.subprocess.Process | None = None

    async def start(self) -> asyncio.subprocess.Process:
        if self._process is None or self._process.returncode is not None:
            pipe = asyncio.subprocess.PIPE
            self._process = await asyncio.create_subprocess_exec(*self._command, stdin=pipe, stdout=pipe)
        return self._process

    async def close(self) -> None:
        process, self._process = self._process, None
        if process is not None:
            await kill_process(process)

    async def run_step(self, buffer: SealedBuffer) -> StepResponse:
        """Not reentrant."""
        process = await self.start()
        locations = {entry.update_id: self._payloads.find_location(entry.update_id) for entry in buffer.entries}
        assert process.stdin is not None and process.stdout is not None
        try:
            async with asyncio.timeout(STEP_TIMEOUT):
                process.stdin.write(encode_message(StepRequest(buffer, locations)))
                length = int.from_bytes(await process.stdout.readexactly(LENGTH_SIZE), "little")
                response = decode_object(await process.stdout.readexactly(length), StepResponse)
        except (asyncio.IncompleteReadError, OSError, RuntimeError) as error:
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
    except UnavailableError as error:
        return StepResponse(error=str(error))


def _serve_steps(root: Path, thread_count: int) -> None:
    while length := int.from_bytes(sys.stdin.buffer.read(LENGTH_SIZE), "little"):
        request = decode_object(sys.stdin.buffer.read(length), StepRequest)
        sys.stdout.buffer.write(encode_message(_run_request(root, request, thread_count)))
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    configure_logging()
    threadpool_limits(1)
    _serve_steps(Path(sys.argv[1]), int(sys.argv[2]))
