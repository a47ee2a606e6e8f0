"""A replica's part of a step whose payloads stay on the storage nodes. It holds no slice, and combines the outputs."""

import asyncio
import contextlib
import functools
from collections.abc import Callable, Mapping, Sequence

from volary.aggregation.step import StepResult, is_sliced, run_step
from volary.aggregator.worker import create_step_input
from volary.concurrency import map_concurrently
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import Buffer, decode_object, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.messages import SealedBuffer
from volary.protocol.storage import StepContext
from volary.protocol.update import UpdateHeader, compute_update_id
from volary.store.commit.step_process import STEP_TIMEOUT
from volary.store.peers.replication import ReplicatedBlobs
from volary.store.shards.bundles import decode_bundle_envelope, select_pieces
from volary.store.shards.nodes import StorageNodes
from volary.store.shards.rounds import Rounds


class _CombiningExchange:
    """Connects the step's thread to the event loop."""

    held_slices: Sequence[int] = ()

    def __init__(self, rounds: Rounds, first_input: bytes) -> None:
        self._rounds = rounds
        self._next_input = first_input
        self._loop = asyncio.get_running_loop()
        self._round: asyncio.Task[list[bytes]] | None = None
        self._is_closed = False

    def close(self) -> None:
        """Make the step's thread raise."""
        self._is_closed = True
        if self._round is not None:
            self._round.cancel()

    async def _run_round(self) -> list[bytes]:
        if self._is_closed:
            raise UnavailableError("the step was cancelled")
        self._round = asyncio.current_task()
        return await self._rounds.run_round(self._next_input)

    def combine_partials(self, partials: Mapping[int, bytes], combine: Callable[[Sequence[bytes]], bytes]) -> bytes:
        self._next_input = combine(asyncio.run_coroutine_threadsafe(self._run_round(), self._loop).result())
        return self._next_input


class ShardedStep:
    def __init__(self, storage: StorageNodes, blobs: ReplicatedBlobs, thread_count: int) -> None:
        self._storage = storage
        self._blobs = blobs
        self._thread_count = thread_count

    async def is_preferred(self, buffer: SealedBuffer, update_ids: Sequence[str]) -> bool:
        """The step runs where most of its payloads are. Both ways give the same bytes."""
        if not self._storage.is_active or not is_sliced(buffer.seal):
            return False
        remote_ids = await self._blobs.select_missing(BlobKind.UPDATE, update_ids)
        return 2 * len(self._storage.select_readable(remote_ids)) > len(update_ids)

    async def run_step(
        self, buffer: SealedBuffer, update_ids: Sequence[str], is_sealed: Callable[[], bool]
    ) -> StepResult:
        """`update_ids` are those whose payloads the step reads.

        Raise UnavailableError if too few nodes take part, or once `is_sealed()` is false: a replica that finished
        versions which others have committed would be late for every further one.
        """
        rounds = Rounds(self._storage, update_ids, functools.partial(self._provide_slices, update_ids), is_sealed)
        try:
            async with contextlib.aclosing(rounds), asyncio.timeout(STEP_TIMEOUT):
                return await self._run_rounds(rounds, buffer, update_ids)
        except TimeoutError:
            raise UnavailableError(f"the step of version {buffer.seal.version} took over {STEP_TIMEOUT} s") from None

    async def _run_rounds(self, rounds: Rounds, buffer: SealedBuffer, update_ids: Sequence[str]) -> StepResult:
        # Each node has verified the trainers' signatures on these headers before it stored a slice.
        encoded_headers, *_ = await rounds.run_round(encode_object(update_ids))
        headers = {compute_update_id(header): header for header in decode_object(encoded_headers, list[UpdateHeader])}
        if list(headers) != list(update_ids):
            raise UnavailableError(f"the storage nodes sent other headers than those of version {buffer.seal.version}")
        blobs: dict[str, bytes] = {}

        async def read_blobs(kind: BlobKind, names: Sequence[str]) -> list[Buffer]:
            blobs.update({name: await self._blobs.read_blob(kind, name) for name in names})
            return [blobs[name] for name in names]

        inputs = await create_step_input(buffer, headers, {name: {} for name in headers}, read_blobs)
        exchange = _CombiningExchange(rounds, encode_object(StepContext(buffer, blobs)))
        with contextlib.closing(exchange):
            return await asyncio.to_thread(run_step, inputs, self._thread_count, exchange=exchange)

    async def _provide_slices(self, update_ids: Sequence[str], node_id: str, mask: int) -> None:
        """Slices come from other nodes, or from this replica if the update was uploaded to the replicas."""
        holdings = self._storage.holdings
        missing_ids = [name for name in update_ids if mask & ~holdings.get_mask(node_id, name)]
        copied_ids = self._storage.select_readable(missing_ids)
        await map_concurrently(functools.partial(self._push_slices, node_id, mask), set(missing_ids) - copied_ids, 4)
        if not await self._storage.copy_slices(node_id, dict.fromkeys(copied_ids, mask)):
            raise UnavailableError(f"no node delivered some of the slices that {node_id} lacks")

    async def _push_slices(self, node_id: str, mask: int, update_id: str) -> None:
        envelope = await self._blobs.read_blob(BlobKind.UPDATE, update_id)
        try:
            bundle = await asyncio.to_thread(decode_bundle_envelope, envelope)
        except IntegrityError as error:
            raise UnavailableError(str(error)) from error
        if not await self._storage.calls.push_bundle(node_id, select_pieces(bundle, mask)):
            raise UnavailableError(f"{node_id} did not store the slices of update {update_id}")
