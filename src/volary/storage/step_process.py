"""A child process that reads slices from the disk and computes the step on them, one step after another.

In a thread, the step would take the interpreter lock from the event loop, which gives it up for every TLS record.
Each message from the parent, a `StepStart` or the next input, has one `RoundResult` as its answer. None ends the step.
"""

import asyncio
import contextlib
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import cast

import msgspec

from volary.aggregation.kernels import Payload
from volary.aggregation.step import run_step
from volary.aggregator.worker import create_context_input
from volary.codec.layout import Layout
from volary.protocol.encoding import decode_object
from volary.protocol.placement import list_slices
from volary.protocol.storage import StepContext
from volary.storage.slice_log import Records, map_records
from volary.store.commit.child_process import ChildProcess, StepEndedError, prepare_child, receive_message, send_message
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


class StepChild(ChildProcess):
    async def run_round(self, message: StepStart | bytes) -> RoundResult:
        return await self.call(message, RoundResult)


async def start_child() -> StepChild:
    return await StepChild.start(__name__)


class _PipeExchange:
    def __init__(self, mask: int) -> None:
        self.held_slices = list_slices(mask)

    def combine_partials(self, partials: Mapping[int, bytes], combine: Callable[[Sequence[bytes]], bytes]) -> bytes:
        send_message(RoundResult([partials[index] for index in self.held_slices]))
        return cast(bytes, receive_message(bytes))


def _compute_rounds(start: StepStart) -> RoundResult:
    """Return only if the step cannot continue. The first round has no output, so that the context is sent at once."""
    layout, exchange = Layout(start.tensor_shapes), _PipeExchange(start.mask)
    send_message(RoundResult([b""] * len(exchange.held_slices)))
    try:
        results = map_records(Path(start.directory), layout, (records for _, records in start.records), start.mask)
    finally:  # An error, too, must be the answer to a message.
        context = decode_object(receive_message(bytes), StepContext)
    bundles = {
        name: bundle
        for (name, _), bundle in zip(start.records, results, strict=True)
        if bundle and not start.mask & ~get_bundle_mask(layout, bundle)
    }
    if missing_ids := [name for name, _ in start.records if name not in bundles]:
        return RoundResult(error=f"the node lacks slices of {len(missing_ids)} updates", missing_ids=missing_ids)
    headers = {name: bundle.header for name, bundle in bundles.items()}
    payloads: dict[str, Payload] = {
        name: dict(bundle.pieces) if bundle.header.slice_root else bundle.pieces[0][1]
        for name, bundle in bundles.items()
    }
    run_step(asyncio.run(create_context_input(context, headers, payloads)), start.thread_count, exchange=exchange)
    return RoundResult(error="the step has no further round")


def _serve_steps() -> None:
    while True:
        try:
            with contextlib.suppress(StepEndedError):
                send_message(_compute_rounds(receive_message(StepStart)))
        except Exception as error:  # A replica chooses the inputs.
            send_message(RoundResult(error=repr(error)))


if __name__ == "__main__":
    prepare_child()
    _serve_steps()
