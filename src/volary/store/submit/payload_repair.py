"""Keeps the payload of every pending update on this replica, unless the storage nodes hold it.

It also finds the payloads that are destroyed or unreachable.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Sequence, Set

from volary.concurrency import RETRYABLE_ERRORS, map_concurrently
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.store.blobs.directory import Blob
from volary.store.chain.outcomes import Outcomes
from volary.store.ledger.transactions import Ledger
from volary.store.peers.replication import BlobDestroyedError, BlobMissingError, ReplicatedBlobs
from volary.store.peers.scarce_updates import ScarceUpdates

REUPLOAD_GRACE_SECONDS = 20.0
"""How long a step waits for a trainer to upload a destroyed payload again."""
DEFERRAL_GRACE_SECONDS = 3.0
"""How long a step waits for a payload that only an unreachable replica can hold."""
NODE_GRACE_SECONDS = 10.0
"""How long the storage nodes have to return after an outage of this replica. They need the store for that."""

_MIN_OUTAGE_SECONDS = 10.0
_MAX_SINGLE_SEARCH_COUNT = 16
_BATCH_FETCH_SECONDS = 10.0


class PayloadRepair:
    def __init__(self, ledger: Ledger, outcomes: Outcomes, blobs: ReplicatedBlobs) -> None:
        self._ledger = ledger
        self._missing_since = outcomes.missing_since
        self._unreachable_ids = ledger.unreachable_ids
        self._blobs = blobs
        self._scarce_updates = ScarceUpdates(blobs)
        self._previously_pending: set[str] = set()
        self._ready_time = self._outage_end_time = -math.inf

    def record_readiness(self) -> None:
        """Call it periodically while the replica serves."""
        if (now := time.monotonic()) - self._ready_time > _MIN_OUTAGE_SECONDS:
            self._outage_end_time = now
        self._ready_time = now

    def _is_waiting_for_nodes(self) -> bool:
        """A search would end with deferrals and second uploads, seconds before the nodes answer."""
        now = time.monotonic()
        is_recovering = now - self._ready_time > _MIN_OUTAGE_SECONDS or now - self._outage_end_time < NODE_GRACE_SECONDS
        return is_recovering and bool(self._blobs.storage.inventories.select_nodes("starting", "unreachable"))

    async def repair_pending_payloads(self) -> None:
        """Fetch payloads that were already pending in the previous pass; a newer one is probably still in transit."""
        pending_ids = set(self._ledger.view.pending)
        overdue_ids, self._previously_pending = pending_ids & self._previously_pending, pending_ids
        for update_id in self._missing_since.keys() - pending_ids:
            self._clear_missing(update_id)
        if overdue_ids:
            await self.fetch_payloads(list(overdue_ids))
        if readable_ids := self._blobs.storage.select_readable(overdue_ids):
            await map_concurrently(self._fetch_payload, readable_ids & await self.list_unfetched())

    async def fetch_pending_payloads(self) -> None:
        """For a start. A step fetches singly instead, since one faulty peer can hold up a batch."""
        update_ids = list(self._ledger.view.pending)
        if len(missing_ids := await self._blobs.select_missing(BlobKind.UPDATE, update_ids)) > _MAX_SINGLE_SEARCH_COUNT:
            with contextlib.suppress(*RETRYABLE_ERRORS):
                await asyncio.wait_for(self._blobs.fetch_in_batches(BlobKind.UPDATE, missing_ids), _BATCH_FETCH_SECONDS)
        await self.fetch_payloads(update_ids)

    async def fetch_payloads(self, update_ids: Sequence[str], needs_local_copy: bool = False) -> list[str]:
        """Copy the payloads that neither this replica nor the storage nodes have. Return the IDs that both lack."""
        local_ids, storage = await self._blobs.list_local_names(BlobKind.UPDATE), self._blobs.storage
        await storage.refresh_unless_readable(remote_ids := set(update_ids) - local_ids)
        if not needs_local_copy:
            local_ids |= storage.select_readable(remote_ids)
        for update_id in self._missing_since.keys() & local_ids:
            self._clear_missing(update_id)
        absent_ids = [update_id for update_id in update_ids if update_id not in local_ids]
        if self._is_waiting_for_nodes():
            return absent_ids
        is_batch = len(absent_ids) > _MAX_SINGLE_SEARCH_COUNT
        errors = await self._blobs.find_missing_updates(absent_ids) if is_batch else {}
        for update_id, error in errors.items():
            self._record_error(update_id, error)
        held_ids = [update_id for update_id in absent_ids if update_id not in errors]
        results = dict(zip(held_ids, await map_concurrently(self._fetch_payload, held_ids), strict=True))
        return [update_id for update_id in absent_ids if not results.get(update_id)]

    async def select_obtainable(self, update_ids: Set[str]) -> set[str]:
        """Fetch the payloads. Return the IDs of those that a peer would accept from this replica."""
        found_ids = set()
        for update_id in update_ids - set(await self.fetch_payloads(list(update_ids), needs_local_copy=True)):
            with contextlib.suppress(IntegrityError):
                if (data := await self._blobs.read_locally(BlobKind.UPDATE, update_id)) is not None:
                    self._blobs.verify_origin(Blob(BlobKind.UPDATE, update_id, memoryview(data)))
                    found_ids.add(update_id)
        return found_ids

    async def _fetch_payload(self, update_id: str) -> bool:
        try:
            await self._blobs.read_blob(BlobKind.UPDATE, update_id)
        except UnavailableError as error:
            self._record_error(update_id, error)
            return False
        self._clear_missing(update_id)
        return True

    def _record_error(self, update_id: str, error: UnavailableError) -> None:
        is_unreachable = not isinstance(error, BlobDestroyedError)
        if not isinstance(error, BlobMissingError) or is_unreachable != (update_id in self._unreachable_ids):
            self._clear_missing(update_id)
        if isinstance(error, BlobMissingError):
            self._missing_since.setdefault(update_id, time.monotonic())
            if is_unreachable:
                self._unreachable_ids.add(update_id)

    def _clear_missing(self, update_id: str) -> None:
        self._missing_since.pop(update_id, None)
        self._unreachable_ids.discard(update_id)

    async def list_unfetched(self) -> set[str]:
        """Return the pending updates whose payload this replica lacks, although a reachable one may hold it."""
        update_ids = self._ledger.view.pending.keys() - self._missing_since.keys()
        missing_ids = await self._blobs.select_missing(BlobKind.UPDATE, update_ids)
        readable_ids = self._blobs.storage.select_readable(missing_ids)
        return (missing_ids - readable_ids) | await self._scarce_updates.select_held_by_peers(readable_ids)

    def select_destroyed(self, update_ids: Sequence[str]) -> list[str]:
        """Return those that every replica has lacked for REUPLOAD_GRACE_SECONDS."""
        overdue_ids = self._select_overdue(update_ids, REUPLOAD_GRACE_SECONDS)
        return [update_id for update_id in overdue_ids if update_id not in self._unreachable_ids]

    def select_unreachable(self, update_ids: Sequence[str]) -> list[str]:
        """Return those that every reachable replica has lacked for DEFERRAL_GRACE_SECONDS, while one is unreachable."""
        overdue_ids = self._select_overdue(update_ids, DEFERRAL_GRACE_SECONDS)
        return [update_id for update_id in overdue_ids if update_id in self._unreachable_ids]

    def _select_overdue(self, update_ids: Sequence[str], seconds: float) -> list[str]:
        now = time.monotonic()
        return [name for name in update_ids if now - self._missing_since.get(name, now) > seconds]
