"""Computes the step for some slices, round by round, as replicas ask.

Invariant: an output is a pure function of the inputs that the calling replica has named by hash, and of verified
slices. Replicas that name the same inputs share a session, so none can change what another receives.
"""

import asyncio
import logging
import queue
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

from volary.aggregation.kernels import Payload
from volary.aggregation.step import run_step
from volary.aggregator.worker import create_step_input
from volary.codec.layout import Layout
from volary.concurrency import Notifier, cancel_tasks, map_concurrently
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import Buffer, Hash, compute_hash, decode_object, encode_object
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.placement import list_slices
from volary.protocol.storage import HOLD_SECONDS, MAX_BATCH_SIZE, Bundle, StepCall, StepContext, StepProgress
from volary.storage.slice_log import SliceLog
from volary.store.shards.bundles import get_bundle_mask

IDLE_SECONDS = 10.0
"""A session holds its slices in memory. A replica that comes back later has it computed again."""
_MAX_SMALL_OUTPUT_BYTES = 16 * 1024

logger = logging.getLogger(__name__)


class _Session:
    """Also the step's `Exchange`. Only `combine_partials` runs in the step's thread."""

    def __init__(self, mask: int) -> None:
        self.mask = mask
        self.held_slices = list_slices(mask)
        self.input_hashes: list[str] = []
        self.output_hashes: list[list[str]] = []
        """Element `n` follows from the inputs up to `n`."""
        self.outputs: dict[str, bytes] = {}
        self.call_times: dict[str, float] = {}
        """By replica that uses the session."""
        self.error: str | None = None
        self.changed = Notifier()
        self.inputs = queue.SimpleQueue[bytes | None]()
        """None ends the step."""
        self._loop = asyncio.get_running_loop()

    def is_compatible(self, call: StepCall) -> bool:
        pairs = zip(self.input_hashes, call.input_hashes, strict=False)
        return self.mask == call.mask and all(own == other for own, other in pairs)

    def add_inputs(self, call: StepCall) -> None:
        for index, data in enumerate(call.inputs, len(call.input_hashes) - len(call.inputs)):
            if index == len(self.input_hashes):
                if compute_hash(data) != call.input_hashes[index]:
                    raise RefusalError(Reason.BAD_REQUEST, f"input {index} does not have its hash")
                self.input_hashes.append(call.input_hashes[index])
                self.inputs.put(data)

    def take_input(self) -> bytes:
        if (data := self.inputs.get()) is None:
            raise UnavailableError("no replica uses the step any more")
        return data

    def combine_partials(
        self, partials: Mapping[int, bytes], combine: Callable[[Sequence[bytes]], bytes] = b"".join
    ) -> bytes:
        outputs = [partials[index] for index in self.held_slices]
        self._loop.call_soon_threadsafe(self._publish_outputs, list(map(compute_hash, outputs)), outputs)
        return self.take_input()

    def _publish_outputs(self, hashes: list[str], outputs: list[bytes]) -> None:
        self.outputs.update(zip(hashes, outputs, strict=True))
        self.output_hashes.append(hashes)
        self.changed.notify_all()


class StepSessions:
    def __init__(self, layout: Layout, log: SliceLog, thread_count: int) -> None:
        self._layout = layout
        self._log = log
        self._thread_count = thread_count
        self._sessions: dict[_Session, asyncio.Task[None]] = {}

    async def close(self) -> None:
        await cancel_tasks(self._sessions.values())

    async def end_idle_sessions(self) -> None:
        cutoff = time.monotonic() - IDLE_SECONDS
        idle_sessions = [item for item in self._sessions if max(item.call_times.values(), default=cutoff) <= cutoff]
        await cancel_tasks(map(self._sessions.pop, idle_sessions))

    async def advance_step(self, replica_id: str, call: StepCall) -> StepProgress:
        """Wait up to HOLD_SECONDS for the outputs. Raise UnavailableError if the step has failed."""
        session, index = self._join_session(replica_id, call), len(call.input_hashes) - 1
        session.add_inputs(call)
        if len(session.output_hashes) <= index < len(session.input_hashes) and session.error is None:
            await session.changed.wait(HOLD_SECONDS)
        if len(session.output_hashes) <= index:
            if session.error is not None:
                session.call_times.pop(replica_id, None)
                raise UnavailableError(session.error)
            return StepProgress(len(session.input_hashes), [], [])
        hashes = session.output_hashes[index]
        outputs = [session.outputs[name] for name in set(hashes)]
        small_outputs = [data for data in outputs if len(data) <= _MAX_SMALL_OUTPUT_BYTES]
        return StepProgress(len(session.input_hashes), hashes, small_outputs)

    def get_outputs(self, names: Sequence[str]) -> list[bytes]:
        """An output that no session has is omitted."""
        outputs = {name: item.outputs[name] for item in self._sessions for name in names if name in item.outputs}
        return list(outputs.values())

    def _join_session(self, replica_id: str, call: StepCall) -> _Session:
        """A replica uses one session per slice, which bounds the memory that it can occupy."""
        usable = (session for session in self._sessions if session.error is None or replica_id in session.call_times)
        candidates = [session for session in usable if session.is_compatible(call)]
        session = max(candidates, key=lambda item: replica_id in item.call_times, default=None)
        if session is None:
            session = _Session(call.mask)
            self._sessions[session] = asyncio.create_task(self._run_session(session))
        for other in self._sessions:
            if other.mask & call.mask:
                other.call_times.pop(replica_id, None)
        session.call_times[replica_id] = time.monotonic()
        return session

    async def _run_session(self, session: _Session) -> None:
        # Not the default executor, whose threads it would occupy while it waits for inputs.
        executor = ThreadPoolExecutor(1, "step")
        try:
            await self._compute_rounds(session, executor)
        except Exception as error:  # A replica chooses the inputs.
            logger.warning("a step failed", extra={"error": repr(error)})
            session.error = f"the step failed: {error!r}"
            session.changed.notify_all()
        finally:
            session.inputs.put(None)
            executor.shutdown(wait=False)

    async def _compute_rounds(self, session: _Session, executor: ThreadPoolExecutor) -> None:
        loop = asyncio.get_running_loop()
        update_ids = decode_object(await loop.run_in_executor(executor, session.take_input), list[Hash])
        bundles = dict(zip(update_ids, await self._read_bundles(update_ids, session.mask), strict=True))
        headers = {name: bundle.header for name, bundle in bundles.items()}
        partials = dict.fromkeys(session.held_slices, encode_object(list(headers.values())))
        context = decode_object(await loop.run_in_executor(executor, session.combine_partials, partials), StepContext)

        async def read_blobs(kind: BlobKind, names: Sequence[str]) -> list[Buffer]:
            return [context.blobs[name] for name in names]

        payloads: dict[str, Payload] = {
            name: dict(bundle.pieces) if bundle.header.slice_root else bundle.pieces[0][1]
            for name, bundle in bundles.items()
        }
        inputs = await create_step_input(context.buffer, headers, payloads, read_blobs)
        await loop.run_in_executor(executor, lambda: run_step(inputs, self._thread_count, exchange=session))

    async def _read_bundles(self, update_ids: list[str], mask: int) -> list[Bundle]:
        masks = [(update_id, mask) for update_id in update_ids]
        batches = [masks[start : start + MAX_BATCH_SIZE] for start in range(0, len(masks), MAX_BATCH_SIZE)]
        results = await map_concurrently(self._log.read_bundles, batches, self._thread_count)
        found = (bundle for batch in results for bundle in batch if bundle is not None)
        bundles = [bundle for bundle in found if not mask & ~get_bundle_mask(self._layout, bundle)]
        if len(bundles) < len(update_ids):
            raise UnavailableError(f"the node lacks slices of {len(update_ids) - len(bundles)} updates")
        return bundles
