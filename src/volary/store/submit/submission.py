"""The submit procedure.

Invariant: an acknowledgement is returned only for an ID that is in the inbox or the chain, and an ID enters the
inbox only after its payload is on a majority, or each slice on three storage nodes. A refusal that is not transient is
decided after a barrier read.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from volary.codec.layout import Layout
from volary.codec.slicing import hash_pieces, split_payload
from volary.codec.sparse import get_max_payload_size, validate_payload
from volary.concurrency import cancel_tasks, retrieve_exception
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import Acknowledgement, SubmitQuery
from volary.protocol.roster import Signature
from volary.protocol.update import UpdateHeader, compute_slice_root, compute_update_id, encode_envelope
from volary.store.blobs.directory import Blob
from volary.store.chain.outcomes import Outcomes
from volary.store.ledger.transactions import Ledger
from volary.store.peers.replication import ReplicatedBlobs
from volary.store.submit.pacer import SubmitPacer
from volary.store.submit.save_limiter import SaveLimiter

INLINE_VALIDATION_BYTES = 128 * 1024
"""Smaller payloads are validated faster than they can be handed to a thread."""
RESPONSE_SECONDS = 1.0
"""A busy replica answers within this time, or the client would take it for dead and upload again elsewhere."""

logger = logging.getLogger(__name__)


class _Upload(NamedTuple):
    payload: bytes | None
    """None: it is on the storage nodes."""
    signature: Signature | None
    start_time: float
    """Monotonic time of the request, plus the duration of the transfer, which the sender controls."""


class Submissions:
    def __init__(self, layout: Layout, ledger: Ledger, outcomes: Outcomes, blobs: ReplicatedBlobs) -> None:
        self._layout = layout
        self._max_payload_size = get_max_payload_size(layout)
        self._ledger = ledger
        self._outcomes = outcomes
        self._blobs = blobs
        self._saves: dict[str, tuple[str, asyncio.Task[None]]] = {}
        """By trainer: the ID of the update that is being saved, and its task."""
        self._limiter = SaveLimiter(self._max_payload_size)
        self._saved_count = 0
        self.pacer = SubmitPacer()

    async def close(self) -> None:
        await cancel_tasks(task for _, task in self._saves.values())

    async def submit_update(
        self,
        update_id: str,
        header: UpdateHeader,
        query: SubmitQuery,
        receive_payload: Callable[[], Awaitable[bytes | None]],
        signature: Signature | None = None,
        send_interim_response: Callable[[], bool] = bool,
    ) -> Acknowledgement:
        """`receive_payload` is called only if the update is admitted and this replica needs its bytes.

        It returns None if the storage nodes hold them durably. The caller has verified `signature`.
        `send_interim_response` returns whether the client will keep waiting. One that will not is asked to come back.
        """
        if compute_update_id(header) != update_id:
            raise RefusalError(Reason.ID_MISMATCH, f"{update_id} is not the ID of this update of {header.trainer}")
        if query.payload_size > self._max_payload_size:
            message = f"payload_size is {query.payload_size}, the limit is {self._max_payload_size}"
            raise RefusalError(Reason.PAYLOAD_TOO_LARGE, message)
        self._ledger.view.check_writable()
        task, start_time = self._find_save(update_id, header.trainer), time.monotonic()
        if task is None and not self._limiter.has_capacity():
            admission = asyncio.create_task(self._limiter.wait_for_capacity())
            try:
                await self._wait_for_task(admission, send_interim_response, "the replica is overloaded")
            finally:
                admission.cancel()
            task = self._find_save(update_id, header.trainer)
        if task is None and await self._needs_payload(update_id, header, is_retry=query.offset > 0):
            wait_seconds = time.monotonic() - start_time
            upload = _Upload(await receive_payload(), signature, time.monotonic() - wait_seconds)
            task = self._find_save(update_id, header.trainer) or self._start_save(update_id, header, upload)
        if task is not None:
            await self._wait_for_task(task, send_interim_response, f"update {update_id} is received and queued")
            await self._confirm_result(update_id, header, task)
        logger.info("acknowledged", extra={"update_id": update_id, "trainer": header.trainer})
        epoch = self._ledger.view.control.epoch
        return Acknowledgement(epoch, update_id, header.trainer, header.sequence, header.base_version)

    async def _needs_payload(self, update_id: str, header: UpdateHeader, is_retry: bool) -> bool:
        if not is_retry and self._ledger.view.find_refusal(header) is None:
            return True
        return not await self._recheck(update_id, header) or update_id in self._outcomes.missing_since

    def _find_save(self, update_id: str, trainer: str) -> asyncio.Task[None] | None:
        saving_id, task = self._saves.get(trainer, (update_id, None))
        if saving_id != update_id:
            raise RefusalError(Reason.RATE_LIMITED, f"update {saving_id} of {trainer} is still being saved")
        return task

    def _start_save(self, update_id: str, header: UpdateHeader, upload: _Upload) -> asyncio.Task[None]:
        """The task outlives its request, or a trainer could leave unreferenced payloads by disconnecting."""
        logger.info("received", extra={"update_id": update_id})
        task = asyncio.create_task(self._save_update(update_id, header, upload))
        task.add_done_callback(lambda _: retrieve_exception(self._saves.pop(header.trainer)[1]))
        self._saves[header.trainer] = (update_id, task)
        return task

    async def _wait_for_task(
        self, task: asyncio.Task[None], send_interim_response: Callable[[], bool], cause: str
    ) -> None:
        """Keep the client only while other saves succeed; otherwise it should fail over."""
        while not task.done():
            saved_count = self._saved_count
            await asyncio.wait([task], timeout=RESPONSE_SECONDS)
            if not task.done() and self._saved_count > saved_count and not send_interim_response():
                raise RefusalError(Reason.RATE_LIMITED, f"{cause}; ask again")

    async def _confirm_result(self, update_id: str, header: UpdateHeader, task: asyncio.Task[None]) -> None:
        """`task` may have decided before this request began, under a roster that was replaced since."""
        error = task.exception()
        if not (isinstance(error, RefusalError) and error.reason in (Reason.TOO_STALE, Reason.NOT_A_MEMBER)):
            task.result()
        elif not await self._recheck(update_id, header):
            raise RefusalError(
                Reason.RATE_LIMITED, f"the roster changed while update {update_id} was saved; send again"
            )

    async def _save_update(self, update_id: str, header: UpdateHeader, upload: _Upload) -> None:
        fingerprints = self._get_fingerprints(header.trainer)
        async with self._limiter.reserve_slot():
            if not await self._needs_payload(update_id, header, is_retry=False):
                return
            roster_hash = await self._store_payload(update_id, header, upload)
        while not await self._add_update(update_id, header, roster_hash, fingerprints):
            if await self._recheck(update_id, header):
                break
            if self._ledger.view.roster_hash != roster_hash:
                # A roster in between may have refused the update, and its payload may have been collected then.
                roster_hash = await self._store_payload(update_id, header, upload)
        self._saved_count += 1
        self.pacer.observe_save(now := time.monotonic(), now - upload.start_time)

    def _get_fingerprints(self, trainer: str) -> set[str]:
        member = self._ledger.view.roster.members.get(trainer)
        return set(member.fingerprints) if member else set()

    async def _add_update(self, update_id: str, header: UpdateHeader, roster_hash: str, fingerprints: set[str]) -> bool:
        """`fingerprints` are the trainer's at the start of the save, which may outlast a revocation and an addition."""
        if fingerprints.isdisjoint(self._get_fingerprints(header.trainer)):
            raise RefusalError(Reason.NOT_A_MEMBER, f"{header.trainer} was revoked while update {update_id} was saved")
        return await self._ledger.add_update(update_id, header, roster_hash)

    async def _recheck(self, update_id: str, header: UpdateHeader) -> bool:
        """Return whether the update is already saved, or raise the refusal that holds at the current revision."""
        view = await self._ledger.refresh()
        view.check_writable()
        refusal = view.find_refusal(header)
        if refusal is None:
            return False
        is_used = header.sequence <= view.get_last_sequence(header.trainer)
        if is_used and await self._outcomes.is_saved(update_id, header.base_version):
            return True
        raise refusal

    async def _store_payload(self, update_id: str, header: UpdateHeader, upload: _Upload) -> str:
        """Return the hash of the roster that was current before the first byte was written."""
        roster_hash = self._ledger.view.roster_hash
        if (payload := upload.payload) is None:
            return roster_hash
        if len(payload) <= INLINE_VALIDATION_BYTES:
            envelope = self._validate_and_wrap(header, payload, upload.signature)
        else:
            envelope = await asyncio.to_thread(self._validate_and_wrap, header, payload, upload.signature)
        await self._blobs.store_on_majority(Blob(BlobKind.UPDATE, update_id, memoryview(envelope)))
        return roster_hash

    def _validate_and_wrap(self, header: UpdateHeader, payload: bytes, signature: Signature | None) -> bytes:
        if compute_hash(payload) != header.payload_hash:
            raise RefusalError(Reason.ID_MISMATCH, f"the body does not have payload_hash {header.payload_hash}")
        validate_payload(self._layout, payload)
        if not header.slice_root:
            return encode_envelope(header, payload, signature)
        if compute_slice_root(hash_pieces(pieces := split_payload(self._layout, payload))) != header.slice_root:
            raise RefusalError(Reason.ID_MISMATCH, f"the body does not have slice_root {header.slice_root}")
        return encode_envelope(header, encode_object(pieces), signature)
