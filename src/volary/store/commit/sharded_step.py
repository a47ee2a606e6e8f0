"""A replica's part of a step whose payloads stay on the storage nodes. It holds no slice, and combines the outputs."""

import asyncio
import contextlib
import functools
import time
from collections.abc import Callable, Sequence

from volary.aggregation.step import is_sliced
from volary.aggregator.worker import create_step_input
from volary.concurrency import cancel_tasks, map_concurrently
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Seal
from volary.protocol.encoding import Buffer, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.messages import SealedBuffer
from volary.protocol.storage import StepContext
from volary.protocol.update import UpdateHeader, decode_envelope
from volary.store.commit.step_process import CombineRequest, StepProcess, StepResponse
from volary.store.ledger.transactions import Ledger
from volary.store.peers.replication import ReplicatedBlobs
from volary.store.shards.bundles import decode_bundle_envelope, select_pieces
from volary.store.shards.nodes import StorageNodes
from volary.store.shards.rounds import Rounds

STEP_TIMEOUT = 30.0
"""For all attempts of one seal on the storage nodes. Half of the commit bound remains for the replica's step."""


class ShardedStep:
    def __init__(self, storage: StorageNodes, blobs: ReplicatedBlobs, ledger: Ledger, process: StepProcess) -> None:
        self._storage = storage
        self._blobs = blobs
        self._ledger = ledger
        self._process = process
        self._seal: Seal | None = None
        self._remaining_seconds = 0.0

    async def is_preferred(self, buffer: SealedBuffer, update_ids: Sequence[str]) -> bool:
        """The step runs where most of its payloads are. Both ways give the same bytes."""
        is_expired = buffer.seal == self._seal and self._remaining_seconds <= 0
        if is_expired or not self._storage.can_compute_step or not is_sliced(buffer.seal):
            return False
        remote_ids = await self._blobs.select_missing(BlobKind.UPDATE, update_ids)
        return 2 * len(self._storage.select_readable(remote_ids)) > len(update_ids)

    async def run_step(
        self, buffer: SealedBuffer, update_ids: Sequence[str], is_sealed: Callable[[], bool]
    ) -> StepResponse:
        """`update_ids` are those whose payloads the step reads.

        Raise UnavailableError if too few nodes take part, or once `is_sealed()` is false: a replica that finished
        versions which others have committed would be late for every further one.
        """
        rounds = Rounds(self._storage, update_ids, functools.partial(self._provide_slices, update_ids), is_sealed)
        if buffer.seal != self._seal:
            self._seal, self._remaining_seconds = buffer.seal, STEP_TIMEOUT
        start_time = time.monotonic()
        try:
            async with contextlib.aclosing(rounds), asyncio.timeout(self._remaining_seconds):
                return await self._run_rounds(rounds, buffer, update_ids)
        except TimeoutError:
            raise UnavailableError(f"the step of version {buffer.seal.version} took over {STEP_TIMEOUT} s") from None
        finally:
            self._remaining_seconds -= time.monotonic() - start_time

    async def _run_rounds(self, rounds: Rounds, buffer: SealedBuffer, update_ids: Sequence[str]) -> StepResponse:
        """The nodes read their slices while the context travels. They have verified each trainer's signature."""
        known_headers = {name: entry.header for name, entry in self._ledger.view.pending.items()}
        await rounds.run_round(encode_object(update_ids))
        headers = {name: known_headers.get(name) or await self._read_header(name) for name in update_ids}
        blobs: dict[str, bytes] = {}

        async def read_blobs(kind: BlobKind, names: Sequence[str]) -> list[Buffer]:
            blobs.update({name: await self._blobs.read_blob(kind, name) for name in names})
            return [blobs[name] for name in names]

        await create_step_input(buffer, headers, {}, read_blobs)
        context = StepContext(buffer, blobs)
        first_round = asyncio.create_task(rounds.run_round(encode_object(context)))
        try:
            return await self._process.combine_outputs(CombineRequest(context, headers), first_round, rounds.run_round)
        finally:
            await cancel_tasks([first_round])

    async def _read_header(self, update_id: str) -> UpdateHeader:
        """For an inbox entry of release 0.7.0."""
        return decode_envelope(await self._blobs.read_blob(BlobKind.UPDATE, update_id))[0]

    async def _provide_slices(self, update_ids: Sequence[str], node_id: str, mask: int) -> None:
        """Slices come from other nodes, or from this replica if the update was uploaded to the replicas."""
        holdings = self._storage.holdings
        missing_ids = [name for name in update_ids if mask & ~holdings.get_mask(node_id, name)]
        copied_ids = self._storage.select_readable(missing_ids)
        await map_concurrently(functools.partial(self._push_slices, node_id, mask), set(missing_ids) - copied_ids)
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
