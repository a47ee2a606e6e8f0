"""A replica's part of a step whose payloads stay on the storage nodes. Its `step_driver` process runs the rounds."""

import asyncio
import functools
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence

from volary.aggregation.step import StepResult, is_sliced
from volary.codec.slicing import get_slice_count
from volary.concurrency import RETRYABLE_ERRORS, cancel_tasks, map_concurrently
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Seal
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.messages import SealedBuffer
from volary.protocol.update import UpdateHeader, decode_envelope
from volary.store.commit.child_process import ChildProcess
from volary.store.commit.publisher import MAX_VIEW_AGE_SECONDS
from volary.store.commit.step_driver import (
    Answer,
    BlobQuery,
    DriverMessage,
    DriverRequest,
    DriverResult,
    SliceQuery,
)
from volary.store.ledger.membership import Membership
from volary.store.ledger.transactions import Ledger
from volary.store.peers.replication import ReplicatedBlobs
from volary.store.shards.bundles import decode_bundle_envelope, select_pieces
from volary.store.shards.step_nodes import NodeStates, StepNodes

STEP_TIMEOUT = 30.0
"""For all attempts of one seal on the storage nodes. Half of the commit bound remains for the replica's step."""
DRIVER_GRACE_SECONDS = 5.0
"""A driver that has not answered this long after its timeout is replaced."""

_STATE_INTERVAL = 0.1


class ShardedStep:
    def __init__(
        self,
        blobs: ReplicatedBlobs,
        ledger: Ledger,
        membership: Membership,
        start_driver: Callable[[], Awaitable[ChildProcess]],
    ) -> None:
        self._storage = blobs.storage
        self._blobs = blobs
        self._ledger = ledger
        self._membership = membership
        self._start_driver = start_driver
        self._driver: ChildProcess | None = None
        self._driver_lock = asyncio.Lock()
        self._seal: Seal | None = None
        self._remaining_seconds = 0.0

    async def close(self) -> None:
        driver, self._driver = self._driver, None
        if driver is not None:
            await driver.close()

    async def prepare_driver(self) -> None:
        """Starting the process takes a second, which no step should wait for."""
        if self._membership.storage_nodes:
            await self._acquire_driver()

    async def _acquire_driver(self) -> ChildProcess:
        async with self._driver_lock:
            if self._driver is None or self._driver.has_exited:
                await self.close()
                self._driver = await self._start_driver()
            return self._driver

    def is_preferred(self, buffer: SealedBuffer, update_ids: Sequence[str]) -> bool:
        """The step runs where most of its payloads are. Both ways give the same bytes."""
        is_expired = buffer.seal == self._seal and self._remaining_seconds <= 0
        if is_expired or not self._storage.can_compute_step or not is_sliced(buffer.seal):
            return False
        remote_ids = self._blobs.directory.select_missing(BlobKind.UPDATE, update_ids)
        return 2 * len(self._storage.select_readable(remote_ids)) > len(update_ids)

    async def run_step(
        self, buffer: SealedBuffer, update_ids: Sequence[str], is_sealed: Callable[[], bool]
    ) -> StepResult:
        """`update_ids` are those whose payloads the step reads.

        Raise UnavailableError if too few nodes take part, or once `is_sealed()` is false: a replica that finished
        versions which others have committed would be late for every further one.
        """
        if buffer.seal != self._seal:
            self._seal, self._remaining_seconds = buffer.seal, STEP_TIMEOUT
        end_time = (start_time := time.monotonic()) + self._remaining_seconds
        try:
            async with asyncio.timeout(self._remaining_seconds + DRIVER_GRACE_SECONDS):
                known_headers = {name: entry.header for name, entry in self._ledger.view.pending.items()}
                headers = [(name, known_headers.get(name) or await self._read_header(name)) for name in update_ids]
                request = DriverRequest(buffer, headers, self._describe_nodes(update_ids), end_time - time.monotonic())
                response = await self._call_driver(request, is_sealed)
        except OSError as error:
            raise UnavailableError(f"the step driver failed: {type(error).__name__}") from error
        finally:
            self._remaining_seconds = end_time - time.monotonic()
        # A replica that was paused or cut off may have asked for a committed version, which no node computes.
        is_connected = time.monotonic() - self._ledger.refresh_time < MAX_VIEW_AGE_SECONDS
        if is_connected and self._ledger.reconnection_time < start_time:
            for node_id in response.stalled_ids:
                self._storage.record_step_stall(node_id)
        if response.result is None:
            raise UnavailableError(response.error)
        return response.result

    def _get_states(self) -> NodeStates:
        return NodeStates(dict(self._membership.storage_nodes), self._storage.inventories.select_nodes("ready"))

    def _describe_nodes(self, update_ids: Sequence[str]) -> StepNodes:
        states, get_mask = self._get_states(), self._storage.holdings.get_mask
        counts = {key: [*Counter(get_mask(key, name) for name in update_ids).items()] for key in states.members}
        return StepNodes(get_slice_count(self._storage.layout), states, frozenset(self._storage.stalled_ids), counts)

    async def _call_driver(self, request: DriverRequest, is_sealed: Callable[[], bool]) -> DriverResult:
        driver, update_ids = await self._acquire_driver(), [name for name, _ in request.headers]
        driver.post_message(request)
        tasks = [asyncio.create_task(self._report_changes(driver, request.nodes.states, is_sealed))]
        try:
            while not isinstance(message := await driver.receive_message(DriverMessage), DriverResult):
                tasks.append(asyncio.create_task(self._answer_query(driver, message, update_ids)))
            return message
        except BaseException:
            await self.close()
            raise
        finally:
            await cancel_tasks(tasks)

    async def _report_changes(self, driver: ChildProcess, states: NodeStates, is_sealed: Callable[[], bool]) -> None:
        while is_sealed():
            if states != (states := self._get_states()):
                driver.post_message(states)
            await self._ledger.changed.wait(_STATE_INTERVAL)
        driver.post_message(None)

    async def _answer_query(self, driver: ChildProcess, query: SliceQuery | BlobQuery, update_ids: list[str]) -> None:
        try:
            if isinstance(query, BlobQuery):
                driver.post_message(Answer(query.number, await self._blobs.read_blob(query.kind, query.name)))
            else:
                await self._provide_slices(update_ids, query.node_id, query.mask)
                driver.post_message(Answer(query.number))
        except RETRYABLE_ERRORS as error:
            driver.post_message(Answer(query.number, error=str(error)))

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
