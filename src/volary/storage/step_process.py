"""A child process that reads slices from the disk and computes the step on them, one step after another.

In a thread, the step would take the interpreter lock from the event loop, which gives it up for every TLS record.
Each message from the parent, a `StepStart` or the next input, has one `RoundResult` as its answer. None ends the step.
"""

import asyncio
import contextlib
import signal
import sys
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import msgspec
from threadpoolctl import threadpool_limits

from volary.aggregation.kernels import Payload
from volary.aggregation.step import run_step
from volary.aggregator.worker import create_step_input
from volary.codec.layout import Layout
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import Buffer, decode_object, encode_object
from volary.protocol.placement import list_slices
from volary.protocol.storage import StepContext
from volary.storage.slice_log import Records, map_records
from volary.store.commit.step_process import LENGTH_SIZE, encode_message, kill_process
from volary.store.shards.bundles import get_bundle_mask


class StepStart(msgspec.Struct, frozen=True):
    directory: str
    tensor_shapes: tuple[tuple[str, tuple[int, ...]], ...]
    thread_count: int
    mask: int
    records: list[tuple[str, Records]]
    """For each update of the step, with its ID."""


class RoundResult(msgspec.Struct, frozen=True):
    outputs: list[bytes] = []
    """In ascending order of slice."""
    error: str | None = None
    """The step has ended."""
    missing_ids: list[str] = []


class StepChild:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        assert process.stdin is not None and process.stdout is not None
        self._process, self._input, self._output = process, process.stdin, process.stdout
        self._is_computing = False

    @classmethod
    async def start(cls) -> "StepChild":
        pipe, command = asyncio.subprocess.PIPE, (sys.executable, "-P", "-m", __name__)
        return cls(await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe, limit=2**22))

    async def close(self) -> None:
        await kill_process(self._process)

    async def run_round(self, message: StepStart | bytes) -> RoundResult:
        self._is_computing = True
        self._input.write(encode_message(message))
        length = int.from_bytes(await self._output.readexactly(LENGTH_SIZE), "little")
        result = decode_object(await self._output.readexactly(length), RoundResult)
        self._is_computing = False
        return result

    def end_step(self) -> bool:
        """Return whether the process can take another step."""
        if self._is_computing or self._process.returncode is not None or self._input.is_closing():
            return False
        self._input.write(encode_message(None))
        return True


class _StepEndedError(Exception):
    pass


def _receive_message() -> bytes:
    if not (length := int.from_bytes(sys.stdin.buffer.read(LENGTH_SIZE), "little")):
        sys.exit()
    return sys.stdin.buffer.read(length)


def _send_result(result: RoundResult) -> None:
    sys.stdout.buffer.write(encode_message(result))
    sys.stdout.buffer.flush()


class _PipeExchange:
    def __init__(self, mask: int) -> None:
        self.held_slices = list_slices(mask)

    def combine_partials(
        self, partials: Mapping[int, bytes], combine: Callable[[Sequence[bytes]], bytes] = b"".join
    ) -> bytes:
        _send_result(RoundResult([partials[index] for index in self.held_slices]))
        combined: bytes | None = decode_object(_receive_message(), bytes | None)  # type: ignore[arg-type]
        if combined is None:
            raise _StepEndedError
        return combined


def _compute_rounds(start: StepStart) -> RoundResult:
    """Return only if the step cannot continue."""
    layout, exchange = Layout(start.tensor_shapes), _PipeExchange(start.mask)

    results = map_records(Path(start.directory), layout, (records for _, records in start.records), start.mask)
    bundles = {
        name: bundle
        for (name, _), bundle in zip(start.records, results, strict=True)
        if bundle and not start.mask & ~get_bundle_mask(layout, bundle)
    }
    if missing_ids := [name for name, _ in start.records if name not in bundles]:
        return RoundResult(error=f"the node lacks slices of {len(missing_ids)} updates", missing_ids=missing_ids)
    headers = {name: bundle.header for name, bundle in bundles.items()}
    partials = dict.fromkeys(exchange.held_slices, encode_object(list(headers.values())))
    context = decode_object(exchange.combine_partials(partials), StepContext)

    async def read_blobs(kind: BlobKind, names: Sequence[str]) -> list[Buffer]:
        return [context.blobs[name] for name in names]

    payloads: dict[str, Payload] = {
        name: dict(bundle.pieces) if bundle.header.slice_root else bundle.pieces[0][1]
        for name, bundle in bundles.items()
    }
    inputs = asyncio.run(create_step_input(context.buffer, headers, payloads, read_blobs))
    run_step(inputs, start.thread_count, exchange=exchange)
    return RoundResult(error="the step has no further round")


def _serve_steps() -> None:
    while True:
        start: StepStart | None = decode_object(_receive_message(), StepStart | None)  # type: ignore[arg-type]
        try:
            with contextlib.suppress(_StepEndedError):
                if start is not None:
                    _send_result(_compute_rounds(start))
        except Exception as error:  # A replica chooses the inputs.
            _send_result(RoundResult(error=repr(error)))


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    threadpool_limits(1)
    _serve_steps()
