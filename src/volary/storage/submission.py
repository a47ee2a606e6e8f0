"""Receives an upload, scatters it, and has a replica register it.

The node decides nothing: the replicas admit the update, and sign its acknowledgement once they have heard of its
copies from the holders themselves.
"""

import asyncio
import itertools
import math
import time
from collections.abc import Awaitable, Callable

from volary.client.store_client import StoreClient
from volary.client.transport import MIN_RESUMABLE_SIZE
from volary.codec.layout import Layout
from volary.codec.sparse import validate_payload
from volary.concurrency import Batcher, cancel_tasks, retrieve_exception
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.roster import Signed
from volary.protocol.storage import ADMISSION_HOLD_SECONDS, MAX_BATCH_SIZE, Bundle, Registration, RegistrationResult
from volary.protocol.update import UpdateHeader, compute_slice_root, compute_update_id
from volary.retry import retry_operation
from volary.storage.admission import UploadPacer
from volary.storage.scatter import Scatter
from volary.store.shards.bundles import create_bundle

MAX_SAVE_COUNT = 256
"""Updates that are received and not yet acknowledged. It bounds the memory while the replicas are slow."""
ADMISSION_SECONDS = 10.0
"""A trainer asks with an empty body first. The upload that follows within this time needs no second admission."""
SAVE_TIMEOUT_SECONDS = 20.0
REGISTRATION_RETRY_SECONDS = 3.0
"""Covers several replicas, so that one alone cannot have a holder replaced."""

_UPLOAD_HOLD_SECONDS = 1.5
"""Below a trainer's stall timeout, after which it would upload again elsewhere."""
_REGISTRATION_CONCURRENCY = 16
_REGISTRATION_STAGGER_SECONDS = 0.03
_TIME_SLOT_SECONDS = 0.2


def _get_time_slot() -> int:
    """All nodes use one replica at a time, whose etcd writes and rounds of signatures then cover all their updates."""
    return int(time.time() / _TIME_SLOT_SECONDS)


def _read_result(result: RegistrationResult) -> Signed | None:
    """Return None if the store needs the payload."""
    if refusal := result.refusal:
        raise RefusalError(refusal.reason, refusal.message, refusal.expected)
    return result.acknowledgement


class _AdmissionCredits:
    """Bounds the slices that a trainer can have stored without a replica's admission.

    A trainer has one credit, for the sequence after its highest that this node has had acknowledged, and on a base
    version that is known to exist. It regains the credit with the acknowledgement of a higher sequence.
    """

    def __init__(self) -> None:
        self._acknowledged_sequences: dict[str, int] = {}
        self._spent_trainers: set[str] = set()
        self._max_base_version = 0

    def take_credit(self, header: UpdateHeader) -> bool:
        is_next = header.sequence == self._acknowledged_sequences.get(header.trainer, 0) + 1
        if not is_next or header.base_version > self._max_base_version or header.trainer in self._spent_trainers:
            return False
        self._spent_trainers.add(header.trainer)
        return True

    def record_acknowledgement(self, header: UpdateHeader) -> None:
        self._max_base_version = max(self._max_base_version, header.base_version)
        if header.sequence > self._acknowledged_sequences.get(header.trainer, 0):
            self._acknowledged_sequences[header.trainer] = header.sequence
            self._spent_trainers.discard(header.trainer)


class StorageSubmissions:
    def __init__(self, layout: Layout, client: StoreClient, scatter: Scatter, pacer: UploadPacer) -> None:
        self.pacer = pacer
        self._admissions: dict[str, tuple[str, float]] = {}
        """By trainer: the ID of the update that it may upload, and the monotonic time until which it may begin."""
        self._credits = _AdmissionCredits()
        self._queued_trainers: set[str] = set()
        self._turn_times: dict[str, float] = {}
        self._layout = layout
        self._client = client
        self._scatter = scatter
        self._saves: dict[str, tuple[str, asyncio.Task[Signed]]] = {}
        """By trainer: the ID of the update that is being saved, and its task."""
        self._scatters: set[asyncio.Task[None]] = set()
        self._admission_queue = self._create_queue(_get_time_slot)
        """An admission does not wait behind registrations, which wait for etcd and for signatures."""
        self._registration_queue = self._create_queue(_get_time_slot)
        self._retry_queue = self._create_queue(itertools.count().__next__)
        """By time, every retry could go to the same replica."""

    def _create_queue(self, get_rotation: Callable[[], int]) -> Batcher[Registration, RegistrationResult]:
        return Batcher(
            lambda registrations: self._client.register_updates(registrations, get_rotation()),
            concurrency=_REGISTRATION_CONCURRENCY,
            max_batch_size=MAX_BATCH_SIZE,
            stagger_seconds=_REGISTRATION_STAGGER_SECONDS,
        )

    async def close(self) -> None:
        await cancel_tasks(task for _, task in self._saves.values())
        await cancel_tasks(self._scatters)
        for queue in (self._admission_queue, self._registration_queue, self._retry_queue):
            await queue.close()

    async def submit_update(
        self,
        update_id: str,
        admission: Registration,
        receive_payload: Callable[[], Awaitable[bytes]],
        waited_seconds: float = 0.0,
        has_small_body: bool = False,
    ) -> Signed:
        """Return the acknowledgement. The caller has verified that `update_id` is that of `admission.header`.

        With `has_small_body`, the whole payload is on its way, so a replica's refusal would save the trainer nothing.
        """
        trainer = admission.header.trainer
        hold_seconds = ADMISSION_HOLD_SECONDS  # The trainer expects that of a request without a body.
        if (task := self._find_save(update_id, trainer)) is None:
            if acknowledgement := await self._admit_upload(update_id, admission, waited_seconds, has_small_body):
                return acknowledgement
            payload, hold_seconds = await receive_payload(), _UPLOAD_HOLD_SECONDS
            self._admissions.pop(trainer, None)
            task = self._find_save(update_id, trainer) or self._start_save(update_id, admission, payload)
        await asyncio.wait([task], timeout=hold_seconds)
        if not task.done():
            raise RefusalError(Reason.RATE_LIMITED, f"update {update_id} is received and queued; ask again")
        return task.result()

    async def _admit_upload(
        self, update_id: str, admission: Registration, waited_seconds: float, has_small_body: bool
    ) -> Signed | None:
        """Return the acknowledgement if the store has the update already."""
        trainer = admission.header.trainer
        admitted_id, deadline = self._admissions.get(trainer, ("", 0.0))
        is_reserved = time.monotonic() < deadline
        if admitted_id == update_id and is_reserved:
            return None
        if len(self._saves) >= MAX_SAVE_COUNT:
            raise RefusalError(Reason.RATE_LIMITED, f"the node is saving {len(self._saves)} updates")
        if not is_reserved:  # Otherwise this update takes over the bytes of the unused admission.
            await self._reserve_bytes(trainer, admission.payload_size, waited_seconds)
            deadline = time.monotonic() + ADMISSION_SECONDS
        if has_small_body and self._credits.take_credit(admission.header):
            return None
        is_admitted = False
        try:
            acknowledgement = _read_result(await self._admission_queue.enqueue(admission))
            if is_admitted := acknowledgement is None:
                self._admissions[trainer] = update_id, deadline
            return acknowledgement
        finally:
            if not (is_admitted or is_reserved):
                self.pacer.release_bytes(admission.payload_size)

    async def _reserve_bytes(self, trainer: str, size: int, waited_seconds: float) -> None:
        """A trainer has one position in the queue, and cannot claim to have waited since before its last turn."""
        if trainer in self._queued_trainers:
            raise RefusalError(Reason.RATE_LIMITED, f"another request of {trainer} is waiting for admission")
        self._queued_trainers.add(trainer)
        try:
            max_seconds = time.monotonic() - self._turn_times.get(trainer, -math.inf)
            await self.pacer.wait_for_admission(size, min(waited_seconds, max_seconds))
            self._turn_times[trainer] = time.monotonic()
        finally:
            self._queued_trainers.remove(trainer)

    def _find_save(self, update_id: str, trainer: str) -> asyncio.Task[Signed] | None:
        saving_id, task = self._saves.get(trainer, (update_id, None))
        if saving_id != update_id:
            raise RefusalError(Reason.RATE_LIMITED, f"update {saving_id} of {trainer} is still being saved")
        return task

    def _start_save(self, update_id: str, admission: Registration, payload: bytes) -> asyncio.Task[Signed]:
        """The task outlives its request, or a trainer could leave unreferenced slices by disconnecting."""
        trainer = admission.header.trainer
        task = asyncio.create_task(self._save_update(update_id, admission, payload))
        task.add_done_callback(lambda _: retrieve_exception(self._saves.pop(trainer)[1]))
        self._saves[trainer] = (update_id, task)
        return task

    async def _save_update(self, update_id: str, admission: Registration, payload: bytes) -> Signed:
        """A holder whose copies the replicas do not hear of is replaced, like one that has refused them."""
        bundle = self._validate_and_split(admission, payload)
        registration = Registration(admission.header, admission.signature, admission.payload_size, is_stored=True)
        stored_masks: dict[str, int] = {}
        # The replica waits a second for the copies, which a large update may not get by then.
        result = self._registration_queue.enqueue(registration) if len(payload) < MIN_RESUMABLE_SIZE else None
        try:
            async with asyncio.timeout(SAVE_TIMEOUT_SECONDS):
                await self._scatter_bundle(bundle, len(payload), stored_masks)
                acknowledgement = await self._register_copies(registration, stored_masks, result)
                while acknowledgement is None:
                    await self._scatter.store_bundle(bundle, stored_masks)
                    acknowledgement = await self._register_copies(registration, stored_masks)
        except TimeoutError:
            raise UnavailableError(f"update {update_id} was not saved within {SAVE_TIMEOUT_SECONDS} s") from None
        finally:
            if result is not None:
                result.cancel()
        self._credits.record_acknowledgement(admission.header)
        return acknowledgement

    async def _register_copies(
        self,
        registration: Registration,
        stored_masks: dict[str, int],
        first_result: asyncio.Future[RegistrationResult] | None = None,
    ) -> Signed | None:
        """Return None after removing from `stored_masks` the nodes that have not reported their slices in time.

        `first_result` is that of a registration that was sent during the scatter.
        """
        reported_masks: dict[str, int] | None = None
        results = [first_result or self._registration_queue.enqueue(registration)]

        async def register_update() -> Signed:
            nonlocal reported_masks
            result = await (results.pop() if results else self._retry_queue.enqueue(registration))
            if result.reported_masks is not None:
                earlier = reported_masks or {}
                reported_masks = {key: earlier.get(key, 0) | result.reported_masks.get(key, 0) for key in stored_masks}
            if (acknowledgement := _read_result(result)) is None:
                raise UnavailableError(f"a replica neither acknowledged nor refused {registration.header}")
            return acknowledgement

        try:
            return await retry_operation(register_update, REGISTRATION_RETRY_SECONDS)
        except RefusalError as error:
            if error.reason is not Reason.UNAVAILABLE or reported_masks is None:
                raise
            if not (node_ids := self._scatter.suspend_unreported_nodes(stored_masks, reported_masks)):
                raise
        for node_id in node_ids:
            del stored_masks[node_id]
        return None

    async def _scatter_bundle(self, bundle: Bundle, size: int, stored_masks: dict[str, int]) -> None:
        """Return once every slice has its copies. Writes to late nodes continue, and still slow the admissions."""
        durable: asyncio.Future[None] = asyncio.get_running_loop().create_future()

        def on_durable() -> None:
            durable.set_result(None)
            self.pacer.late_bytes += size

        async def scatter_bundle() -> None:
            try:
                seconds = await self._scatter.store_bundle(bundle, stored_masks, on_durable, self.pacer.is_congested)
            finally:
                self.pacer.late_bytes -= size if durable.done() else 0
            self.pacer.record_scatter(seconds, size)

        self._scatters.add(task := asyncio.create_task(scatter_bundle()))
        task.add_done_callback(self._scatters.discard)
        self.pacer.scattering_bytes += size
        try:
            await asyncio.wait([durable, task], return_when=asyncio.FIRST_COMPLETED)
            if not durable.done():
                task.result()
        except asyncio.CancelledError:
            task.cancel()
            self.pacer.record_scatter(SAVE_TIMEOUT_SECONDS, 0)
            raise
        finally:
            self.pacer.scattering_bytes -= size

    def _validate_and_split(self, admission: Registration, payload: bytes) -> Bundle:
        header = admission.header
        try:  # A lying replica may have admitted it, and every holder would then seem to fail.
            self._client.verifier.verify_update(compute_update_id(header), header.trainer, admission.signature)
        except IntegrityError as error:
            raise RefusalError(Reason.SIGNATURE_INVALID, str(error)) from error
        if compute_hash(payload) != header.payload_hash:
            raise RefusalError(Reason.ID_MISMATCH, f"the body does not have payload_hash {header.payload_hash}")
        validate_payload(self._layout, payload)
        bundle = create_bundle(self._layout, header, admission.signature, payload)
        if not header.slice_root or compute_slice_root(bundle.piece_hashes) != header.slice_root:
            raise RefusalError(Reason.ID_MISMATCH, f"the body does not have slice_root {header.slice_root!r}")
        return bundle
