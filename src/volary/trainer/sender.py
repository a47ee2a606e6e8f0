"""Delivers the update in the outbox, and keeps it there until the store has refused it or committed its outcome."""

import asyncio
import contextlib
import logging
import time

import msgspec

from volary.client.relay import Relay
from volary.client.transport import MIN_RESUMABLE_SIZE
from volary.codec.layout import Layout
from volary.codec.sparse import DEFAULT_DENSITY, get_max_payload_size
from volary.protocol.encoding import decode_object
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import Acknowledgement, Outcome, UpdateState
from volary.protocol.update import compute_update_id
from volary.trainer.base import UnmergedPayload
from volary.trainer.events import AcknowledgementEvent, OutcomeEvent, RefusalEvent, SubmitEvent
from volary.trainer.shared import SharedState
from volary.trainer.starvation import SLOW_UPLOAD_SECONDS
from volary.trainer.state import Update
from volary.trainer.submit_interval import REDUCED_DENSITY

logger = logging.getLogger(__name__)

LARGE_UPDATE_SIZE = 2**18
"""Smaller updates cross the slowest link within a second."""

_FAST_UPLOAD_SECONDS = 1.5
"""Round trips alone can take half of this, and waiting for the upload lease would only add to them."""
_BASE_REASONS = frozenset({Reason.TOO_STALE, Reason.FUTURE_BASE})
_PAYLOAD_REASONS = frozenset(
    {Reason.PAYLOAD_MALFORMED, Reason.PAYLOAD_TOO_LARGE, Reason.PAYLOAD_NOT_FINITE, Reason.LAYOUT_MISMATCH}
)
RESTORED_REJECTIONS = frozenset({"payload_unavailable", "buffer_discarded"})
"""Rejections that say nothing against the work or its age."""


class _ForbiddenUploadError(Exception):
    """A privacy policy applies, and the update has work without noise of which the store has no acknowledged copy."""


def _renumber_update(update: Update, sequence: int) -> Update:
    """The nonce stays, so that every copy of the outbox can compute the new ID."""
    header = msgspec.structs.replace(update.header, sequence=sequence)
    return Update(compute_update_id(header), header, update.payload)


class UpdateSender:
    def __init__(self, shared: SharedState, relay: Relay | None, layout: Layout, has_custom_encoder: bool) -> None:
        self._shared = shared
        self._client = shared.client
        self._relay = relay
        self._has_custom_encoder = has_custom_encoder
        self._recovered_update = shared.outbox
        self._layout = layout
        self._has_large_updates = get_max_payload_size(layout) >= LARGE_UPDATE_SIZE

    async def maintain_upload_path(self) -> None:
        if self._has_large_updates:
            await self._client.maintain_upload_path()

    async def run(self) -> None:
        while True:
            await self._shared.wait_until(lambda: self._shared.outbox)
            update = self._shared.outbox
            assert update is not None
            header = update.header
            self._shared.emit_event(
                SubmitEvent(update.update_id, header.sequence, header.base_version, len(update.payload))
            )
            await self._deliver_update(update)

    async def _deliver_update(self, update: Update) -> None:
        """Return once the outbox is empty or holds another update."""
        is_retry = update is self._recovered_update
        while self._shared.outbox is update:
            head_version = self._shared.head.head.version
            try:
                await self._upload_update(update, is_retry)
            except _ForbiddenUploadError:
                await self._withhold_update(update)
                return
            except RefusalError as error:
                # A refusal is one replica's word. It must not end an update that a quorum has saved.
                if error.reason is Reason.UPDATE_PENDING or not await self._is_saved(update):
                    self._shared.emit_event(RefusalEvent(update.update_id, error.reason))
                    await self._handle_refusal(update, error, head_version)
                    is_retry = False
                    continue
                head_version = -1
            if (outcome := await self._wait_for_outcome(update, head_version)) is not None:
                await self._finish_update(update, outcome)
            is_retry = False

    async def _withhold_update(self, update: Update) -> None:
        """An upload from before the policy may have arrived, so the update is dropped only if it needs another."""
        if await self._is_saved(update) and (outcome := await self._wait_for_outcome(update, -1)) is not None:
            self._shared.last_sequence = max(self._shared.last_sequence, update.header.sequence)
            await self._finish_update(update, outcome)
        else:
            logger.warning("dropping update %s: it has no noise, and a privacy policy now applies", update.update_id)
            self._clear_outbox(update, is_work_restored=False)

    def _check_policy(self, update: Update) -> None:
        if self._shared.is_forbidden_by_policy(update):
            signed = self._client.witness.acknowledgement
            if signed is None or decode_object(signed.body, Acknowledgement).update_id != update.update_id:
                raise _ForbiddenUploadError

    async def _is_saved(self, update: Update) -> bool:
        return (await self._fetch_outcome(update)).state is not UpdateState.UNKNOWN

    async def _upload_update(self, update: Update, is_retry: bool) -> None:
        shared = self._shared

        async def attempt() -> int:
            nonlocal is_retry
            was_retry, is_retry = is_retry, True
            is_slow = shared.upload_seconds > _FAST_UPLOAD_SECONDS and len(update.payload) >= MIN_RESUMABLE_SIZE
            relay = self._relay if is_slow else None  # A small update has waited for the store, not for the link.
            async with relay.reserve_uplink(shared.head.response.is_starving) if relay else contextlib.nullcontext():
                self._check_policy(update)
                start_time = time.monotonic()
                acknowledgement = await self._client.submit_update(update.header, update.payload, was_retry)
                if self._has_large_updates and not was_retry:
                    is_reduced = len(update.payload) <= get_max_payload_size(self._layout, REDUCED_DENSITY)
                    factor = DEFAULT_DENSITY / REDUCED_DENSITY if is_reduced else 1
                    shared.upload_seconds = factor * (time.monotonic() - start_time)
                    self._client.replicas.is_link_slow = shared.upload_seconds >= SLOW_UPLOAD_SECONDS
            return acknowledgement.epoch

        start_version = shared.head.head.version
        try:
            epoch = await shared.call_store("submit", attempt)
        finally:
            shared.upload_version_counts = shared.upload_version_counts[1], shared.head.head.version - start_version
        if not shared.is_outbox_acknowledged:
            header = update.header
            shared.emit_event(AcknowledgementEvent(update.update_id, header.sequence, header.base_version, epoch))
            assert self._client.witness.acknowledgement is not None
            await asyncio.to_thread(shared.directory.append_acknowledgement, self._client.witness.acknowledgement)
            await shared.save_record()
            shared.last_sequence = max(shared.last_sequence, header.sequence)
            shared.is_outbox_acknowledged = True
            shared.notify_change()

    async def _handle_refusal(self, update: Update, error: RefusalError, head_version: int) -> None:
        shared, header = self._shared, update.header
        if error.reason is Reason.SEQUENCE_MISMATCH and (error.expected or 0) >= header.sequence:
            # The update with that number may hold the same work, from a copy of the state directory.
            shared.last_sequence, shared.conflict_count = error.expected or 0, shared.conflict_count + 1
            self._clear_outbox(update, is_work_restored=False)
        elif error.reason is Reason.SEQUENCE_MISMATCH and error.expected not in (None, header.sequence - 1):
            shared.last_sequence = error.expected or 0  # A restored store has lost updates.
            await self._replace_outbox(_renumber_update(update, shared.last_sequence + 1))
        elif error.reason in (Reason.UPDATE_PENDING, Reason.SEQUENCE_MISMATCH):
            await shared.wait_until(lambda: shared.head.head.version > head_version)
        elif error.reason in _BASE_REASONS:
            self._clear_outbox(update, is_work_restored=error.reason is Reason.FUTURE_BASE)
        elif error.reason in _PAYLOAD_REASONS:
            self._clear_outbox(update, is_work_restored=False)
            if not self._has_custom_encoder:
                raise error
        else:
            raise error

    async def _replace_outbox(self, replacement: Update) -> None:
        shared = self._shared
        await asyncio.to_thread(shared.directory.save_outbox, replacement)
        shared.outbox, shared.is_outbox_acknowledged = replacement, False

    async def _wait_for_outcome(self, update: Update, head_version: int) -> Outcome | None:
        """Return the final outcome, or None if the store needs the same bytes again.

        Polls carry the outcome. It is requested separately when they may have missed its version, and when a replica
        does not know the ID. `head_version` is the head before the upload, or -1 if that is unknown.
        """
        shared = self._shared
        head, epoch = shared.head, shared.head.head.epoch
        outcome, polled = Outcome(update.update_id, UpdateState.PENDING), head.response.outcome
        is_polled = polled is not None and polled.update_id == update.update_id
        is_missed = head.head.version > head_version + 1 and not is_polled
        if polled is not None and is_polled and polled.state in (UpdateState.MERGED, UpdateState.REJECTED):
            outcome = polled
        elif update is self._recovered_update or head_version < 0 or is_missed:
            outcome = await self._fetch_outcome(update)
        while outcome.state is UpdateState.PENDING and not outcome.is_payload_missing:
            previous = head
            await shared.wait_until(lambda: shared.head is not previous)  # noqa: B023
            head = shared.head
            polled = head.response.outcome
            if polled is not None and polled.update_id == update.update_id:
                outcome = await self._fetch_outcome(update) if polled.state is UpdateState.UNKNOWN else polled
            elif head.head.version > previous.head.version or head.head.epoch > epoch:
                outcome = await self._fetch_outcome(update)
        if outcome.state is UpdateState.UNKNOWN:
            await shared.call_store("submit", self._client.present_witness)
            shared.is_outbox_acknowledged = False
        if outcome.state in (UpdateState.UNKNOWN, UpdateState.PENDING):
            await shared.wait_until(lambda: outcome.state is UpdateState.PENDING or shared.head is not head)
            return None
        return outcome

    async def _fetch_outcome(self, update: Update) -> Outcome:
        return await self._shared.call_store(
            "submit", lambda: self._client.get_outcome(update.update_id, update.header.base_version)
        )

    async def _finish_update(self, update: Update, outcome: Outcome) -> None:
        shared = self._shared
        shared.emit_event(
            OutcomeEvent(
                update.update_id, outcome.state, outcome.version, outcome.weight, outcome.reason, outcome.scale
            )
        )
        await shared.wait_until(lambda: shared.head.head.version >= (outcome.version or 0))
        self._clear_outbox(update, outcome.reason in RESTORED_REJECTIONS, outcome)

    def _clear_outbox(self, update: Update, is_work_restored: bool, outcome: Outcome | None = None) -> None:
        shared = self._shared
        shared.directory.clear_outbox()
        shared.last_outcome = outcome
        is_undone = update.header.base_version < shared.head.response.rollback_version
        is_superseded = update.header.sequence < shared.last_sequence  # Another process may have restored the work.
        is_work_restored = is_work_restored and not shared.is_forbidden_by_policy(update)
        if is_work_restored and not (is_undone or is_superseded or self._has_custom_encoder):
            shared.unmerged_payloads.append(UnmergedPayload(update.header.base_version, update.payload))
        shared.is_outbox_acknowledged = False
        shared.outbox = None
        shared.notify_change()
