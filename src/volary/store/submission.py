"""The submit procedure.

Invariant: an acknowledgement is returned only for an ID that is in the inbox or the chain, and an ID enters the
inbox only after its payload is on a majority. A refusal that is not transient is decided after a barrier read.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from volary.codec.layout import Layout
from volary.codec.sparse import get_max_payload_size, validate_payload
from volary.concurrency import cancel_tasks, retrieve_exception
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import Acknowledgement
from volary.protocol.update import UpdateHeader, compute_update_id, encode_envelope
from volary.store.blobs import Blob
from volary.store.ledger import Ledger
from volary.store.outcomes import Outcomes
from volary.store.replication import ReplicatedBlobs

INLINE_VALIDATION_BYTES = 128 * 1024
"""Smaller payloads are validated faster than they can be handed to a thread."""

logger = logging.getLogger(__name__)


class Submissions:
    def __init__(self, layout: Layout, ledger: Ledger, outcomes: Outcomes, blobs: ReplicatedBlobs) -> None:
        self._layout = layout
        self._max_payload_size = get_max_payload_size(layout)
        self._ledger = ledger
        self._outcomes = outcomes
        self._blobs = blobs
        self._saves: dict[str, tuple[str, asyncio.Task[None]]] = {}

    async def submit_update(
        self, update_id: str, header: UpdateHeader, payload_size: int, receive_payload: Callable[[], Awaitable[bytes]]
    ) -> Acknowledgement:
        """`receive_payload` is called only once the update is admitted."""
        if compute_update_id(header) != update_id:
            raise RefusalError(Reason.ID_MISMATCH, f"{update_id} is not the ID of this update of {header.trainer}")
        if payload_size > self._max_payload_size:
            message = f"payload_size is {payload_size}, the limit is {self._max_payload_size}"
            raise RefusalError(Reason.PAYLOAD_TOO_LARGE, message)
        self._ledger.view.check_writable()
        is_saved = self._ledger.view.find_refusal(header) is not None and await self._recheck(update_id, header)
        if not is_saved or update_id in self._outcomes.missing_since:
            # Shielded, or a trainer could fill the disks with unreferenced payloads by disconnecting at this point.
            await asyncio.shield(self._start_saving(update_id, header, await receive_payload()))
        logger.info("acknowledged", extra={"update_id": update_id, "trainer": header.trainer})
        epoch = self._ledger.view.control.epoch
        return Acknowledgement(epoch, update_id, header.trainer, header.sequence, header.base_version)

    def _start_saving(self, update_id: str, header: UpdateHeader, payload: bytes) -> asyncio.Task[None]:
        """Save one payload per trainer at a time. A retry of the same update joins the attempt in progress."""
        if header.trainer not in self._saves:
            task = asyncio.create_task(self._save_update(update_id, header, payload))
            task.add_done_callback(lambda _: retrieve_exception(self._saves.pop(header.trainer)[1]))
            self._saves[header.trainer] = (update_id, task)
        saving_id, task = self._saves[header.trainer]
        if saving_id != update_id:
            raise RefusalError(Reason.RATE_LIMITED, f"update {saving_id} of {header.trainer} is being saved")
        return task

    async def _save_update(self, update_id: str, header: UpdateHeader, payload: bytes) -> None:
        await self._store_payload(update_id, header, payload)
        while not (await self._ledger.add_update(update_id, header) or await self._recheck(update_id, header)):
            pass

    async def close(self) -> None:
        await cancel_tasks(task for _, task in self._saves.values())

    async def _recheck(self, update_id: str, header: UpdateHeader) -> bool:
        """Return whether the update is already saved, or raise the refusal that holds at the current revision."""
        view = await self._ledger.refresh()
        view.check_writable()
        refusal = view.find_refusal(header)
        if refusal is None:
            return False
        if header.sequence <= view.get_last_sequence(header.trainer) and await self._outcomes.is_saved(update_id):
            return True
        raise refusal

    async def _store_payload(self, update_id: str, header: UpdateHeader, payload: bytes) -> None:
        if len(payload) <= INLINE_VALIDATION_BYTES:
            envelope = self._validate_and_wrap(header, payload)
        else:
            envelope = await asyncio.to_thread(self._validate_and_wrap, header, payload)
        await self._blobs.store_on_majority(Blob(BlobKind.UPDATE, update_id, memoryview(envelope)))

    def _validate_and_wrap(self, header: UpdateHeader, payload: bytes) -> bytes:
        if compute_hash(payload) != header.payload_hash:
            raise RefusalError(Reason.ID_MISMATCH, f"the body does not have payload_hash {header.payload_hash}")
        validate_payload(self._layout, payload)
        return encode_envelope(header, payload)
