"""Computes the step for some slices, round by round, as replicas ask.

Invariant: an output is a pure function of the inputs that the calling replica has named by hash, and of verified
slices. Replicas that name the same inputs share a session, so none can change what another receives.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Sequence

import msgspec

from volary.codec.layout import Layout
from volary.concurrency import Notifier, cancel_tasks
from volary.protocol.encoding import Hash, compute_hash, decode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import SealedBuffer
from volary.protocol.storage import HOLD_SECONDS, StepCall, StepProgress
from volary.storage.slice_log import SliceLog
from volary.storage.step_process import Preload, RoundResult, StepChild, StepStart, start_child

IDLE_SECONDS = 10.0
"""A session holds its slices in memory. A replica that comes back later has it computed again."""
PRELOAD_INTERVAL = 0.05
MAX_PRELOADED_BYTES = 512 * 2**20
"""Per step, which maps the further updates from the page cache."""
_MAX_PRELOAD_COUNT = 128
"""Per message, since a step that starts meanwhile waits for its answer."""
_MAX_IDLE_CHILD_COUNT = 4
_MIN_BUSY_BUFFER_SIZE = 32
"""From this K on, a node keeps a child ready for the next step or a takeover, since starting one takes a second."""
_MAX_SMALL_OUTPUT_BYTES = 96 * 1024
"""On average. Three holders send the outputs below this size, which takes less time than a further round trip."""

logger = logging.getLogger(__name__)


class _ContextBuffer(msgspec.Struct):
    """A `StepContext` without its blobs."""

    buffer: SealedBuffer


class _Session:
    def __init__(self, mask: int) -> None:
        self.mask = mask
        self.input_hashes: list[str] = []
        self.output_hashes: list[list[str]] = []
        """Element `n` follows from the inputs up to `n`."""
        self.outputs: dict[str, bytes] = {}
        self.call_times: dict[str, float] = {}
        """By replica that uses the session."""
        self.error: str | None = None
        self.changed = Notifier()
        self.inputs = asyncio.Queue[bytes]()
        self.version: int | None = None
        """As its context states."""
        self.commit_time: float | None = None

    def get_use_time(self) -> float:
        return max(self.call_times.values(), default=self.commit_time or -math.inf)

    def is_compatible(self, call: StepCall) -> bool:
        pairs = zip(self.input_hashes, call.input_hashes, strict=False)
        return self.mask == call.mask and all(own == other for own, other in pairs)

    def add_inputs(self, call: StepCall) -> None:
        for index, data in enumerate(call.inputs, len(call.input_hashes) - len(call.inputs)):
            if index == len(self.input_hashes):
                if compute_hash(data) != call.input_hashes[index]:
                    raise RefusalError(Reason.BAD_REQUEST, f"input {index} does not have its hash")
                self.input_hashes.append(call.input_hashes[index])
                self.inputs.put_nowait(data)

    def publish_outputs(self, outputs: list[bytes]) -> None:
        hashes = list(map(compute_hash, outputs))
        self.outputs.update(zip(hashes, outputs, strict=True))
        self.output_hashes.append(hashes)
        self.changed.notify_all()


class StepSessions:
    def __init__(self, layout: Layout, log: SliceLog, thread_count: int) -> None:
        self._layout = layout
        self._log = log
        self._thread_count = thread_count
        self._idle_children: list[StepChild] = []
        """The first one preloads the next step's updates."""
        self._preload_cursor, self._preloaded_size = log.cursor, 0
        self._head_version = -1
        self._sessions: dict[_Session, asyncio.Task[None]] = {}

    async def close(self) -> None:
        await cancel_tasks(self._sessions.values())
        for child in self._idle_children:
            await child.close()

    async def end_idle_sessions(self) -> None:
        cutoff = time.monotonic() - IDLE_SECONDS
        idle_sessions = [item for item in self._sessions if item.get_use_time() <= cutoff]
        await cancel_tasks(map(self._sessions.pop, idle_sessions))

    def end_committed_sessions(self, head_version: int) -> None:
        """Free their children. Their outputs stay, since a late replica would otherwise have them computed again.

        Each finishes its current round first, since a child that is interrupted must be replaced.
        """
        if head_version != self._head_version:
            self._head_version = head_version
            for session in self._sessions:
                if session.commit_time is None and session.version is not None and session.version <= head_version:
                    session.commit_time = time.monotonic()
                    session.inputs.put_nowait(b"")

    async def preload_updates(self, buffer_size: int) -> None:
        """Have the child of the next step read and verify the updates that were stored since the last call.

        A small buffer gains nothing by that, and a step that reads the disk also finds damage since the write.
        """
        is_small = buffer_size < _MIN_BUSY_BUFFER_SIZE
        if is_small or not self._idle_children or self._preloaded_size >= MAX_PRELOADED_BYTES:
            return
        masks, self._preload_cursor = self._log.list_page(self._preload_cursor, _MAX_PRELOAD_COUNT)
        if records := [(update_id, self._log.locate_records(update_id, mask)) for update_id, mask in masks.items()]:
            self._preloaded_size += sum(location.size for _, items in records for _, location in items)
            with contextlib.suppress(OSError):  # The session that takes this child reports its exit.
                preload = Preload(str(self._log.directory), self._layout.tensor_shapes, records)
                await self._idle_children[0].call(preload, RoundResult)

    async def start_spare_child(self, buffer_size: int) -> None:
        """The next step can start before this node has heard of the last one's commit, so it needs two."""
        running_count = sum(not task.done() for task in self._sessions.values())
        spare_count = max(1, 2 - running_count) if buffer_size >= _MIN_BUSY_BUFFER_SIZE else 0
        if len(self._idle_children) < spare_count:
            self._idle_children.append(await start_child())

    async def advance_step(self, replica_id: str, call: StepCall) -> StepProgress:
        """Wait up to HOLD_SECONDS for the outputs. Raise UnavailableError if the step has failed."""
        session, index = self._join_session(replica_id, call), len(call.input_hashes) - 1
        session.add_inputs(call)
        deadline = time.monotonic() + HOLD_SECONDS
        while len(session.output_hashes) <= index < len(session.input_hashes) and session.error is None:
            if (timeout := deadline - time.monotonic()) <= 0:
                break
            await session.changed.wait(timeout)
        if len(session.output_hashes) <= index:
            if session.error is not None:
                session.call_times.pop(replica_id, None)
                raise UnavailableError(session.error)
            return StepProgress(len(session.input_hashes), [], [])
        hashes = session.output_hashes[index]
        outputs = [session.outputs[name] for name in set(hashes)]
        max_size = min(_MAX_SMALL_OUTPUT_BYTES, call.max_small_output_size or _MAX_SMALL_OUTPUT_BYTES)
        is_small = sum(map(len, outputs)) <= max_size * len(hashes)
        return StepProgress(len(session.input_hashes), hashes, outputs if is_small else [])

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
        try:
            self._preload_cursor, self._preloaded_size = self._log.cursor, 0
            child = self._idle_children.pop(0) if self._idle_children else await start_child()
            try:
                session.error = await self._compute_rounds(session, child)
            finally:
                child.end_step()
                if child.is_idle and len(self._idle_children) < _MAX_IDLE_CHILD_COUNT:
                    self._idle_children.append(child)
                else:
                    await child.close()
        except (OSError, IntegrityError) as error:
            session.error = repr(error)
        if session.error is not None:
            logger.warning("a step failed", extra={"error": session.error})
        session.changed.notify_all()

    async def _compute_rounds(self, session: _Session, child: StepChild) -> str | None:
        """Return why the step cannot continue, or None once its version is committed."""
        update_ids = decode_object(await session.inputs.get(), list[Hash])
        records = [(update_id, self._log.locate_records(update_id, session.mask)) for update_id in update_ids]
        message: StepStart | bytes = StepStart(
            str(self._log.directory), self._layout.tensor_shapes, records, self._thread_count, session.mask
        )
        seconds: list[float] = []
        try:
            while True:
                start_time, result = time.monotonic(), await child.run_round(message)
                seconds.append(round(time.monotonic() - start_time, 3))
                if result.error is not None:
                    break
                session.publish_outputs(result.outputs)
                message = await session.inputs.get()
                if session.commit_time is not None:
                    return None
                if session.version is None:
                    session.version = decode_object(message, _ContextBuffer).buffer.seal.version
        finally:
            logger.info("session ended", extra={"slice_count": session.mask.bit_count(), "seconds": seconds})
        await self._log.verify_updates(result.missing_ids)
        return result.error
