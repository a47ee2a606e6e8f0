"""A child process that reads slices from the disk and computes the step on them, one step after another.

In a thread, the step would take the interpreter lock from the event loop, which gives it up for every TLS record.
Each message from the parent, a `Preload`, a `StepStart` or the next input, has one `RoundResult` as its answer. None
ends the step.
"""

import asyncio
import contextlib
import functools
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import cast

import msgspec

from volary.aggregation.kernels import Payload
from volary.aggregation.step import run_step
from volary.aggregator.worker import create_context_input
from volary.codec.layout import Layout
from volary.protocol.encoding import decode_object
from volary.protocol.placement import list_slices
from volary.protocol.storage import Bundle, StepContext
from volary.storage.slice_log import Records, map_records, read_records
from volary.store.commit.child_process import ChildProcess, StepEndedError, prepare_child, receive_message, send_message
from volary.store.shards.bundles import get_bundle_mask


class _RecordList(msgspec.Struct, frozen=True):
    directory: str
    tensor_shapes: tuple[tuple[str, tuple[int, ...]], ...]
    records: list[tuple[str, Records]]
    """For each update, with its ID."""


class Preload(_RecordList, frozen=True, tag="preload"):
    """Updates to read and verify before the next step. They are copied, so later damage of the disk changes none."""


class StepStart(_RecordList, frozen=True, tag="start"):
    thread_count: int
    mask: int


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

    def combine_partials(
        self, partials: Mapping[int, bytes], combine: Callable[[Sequence[bytes]], bytes], is_last: bool
    ) -> bytes:
        send_message(RoundResult([partials[index] for index in self.held_slices]))
        return cast(bytes, receive_message(bytes))


_get_layout = functools.lru_cache(1)(Layout)


def _read_bundles(preload: Preload) -> dict[str, Bundle]:
    directory, layout = Path(preload.directory), _get_layout(preload.tensor_shapes)
    bundles = ((name, read_records(directory, layout, records, -1)) for name, records in preload.records)
    return {name: bundle for name, bundle in bundles if bundle}


def _collect_bundles(start: StepStart, preloaded: Mapping[str, Bundle]) -> dict[str, Bundle]:
    """Return the updates of `start` of which the node has every slice in `start.mask`."""
    layout = _get_layout(start.tensor_shapes)

    def select_complete(items: Iterable[tuple[str, Bundle | None]]) -> dict[str, Bundle]:
        return {name: bundle for name, bundle in items if bundle and not start.mask & ~get_bundle_mask(layout, bundle)}

    bundles = select_complete((name, preloaded.get(name)) for name, _ in start.records)
    unread = {name: records for name, records in start.records if name not in bundles}
    results = map_records(Path(start.directory), layout, unread.values(), start.mask)
    return bundles | select_complete(zip(unread, results, strict=True))


def _compute_rounds(start: StepStart, preloaded: Mapping[str, Bundle]) -> RoundResult:
    """Return only if the step cannot continue. The first round has no output, so that the context is sent at once."""
    exchange = _PipeExchange(start.mask)
    send_message(RoundResult([b""] * len(exchange.held_slices)))
    try:
        bundles = _collect_bundles(start, preloaded)
    finally:  # An error, too, must be the answer to a message.
        context = decode_object(receive_message(bytes), StepContext)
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
    preloaded: dict[str, Bundle] = {}
    while True:
        try:
            with contextlib.suppress(StepEndedError):
                if isinstance(message := receive_message(Preload | StepStart), Preload):
                    preloaded |= _read_bundles(message)
                    send_message(RoundResult())
                    continue
                send_message(_compute_rounds(message, preloaded))
        except Exception as error:  # A replica chooses the inputs.
            send_message(RoundResult(error=repr(error)))
        preloaded.clear()


if __name__ == "__main__":
    prepare_child()
    _serve_steps()
