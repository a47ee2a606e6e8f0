"""Keeps the payload of every pending update on this replica, and finds the ones that are destroyed."""

import time
from collections.abc import Sequence

from volary.concurrency import map_concurrently
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import UnavailableError
from volary.store.blobs.replication import BlobMissingError, ReplicatedBlobs
from volary.store.chain.outcomes import Outcomes
from volary.store.ledger.transactions import Ledger

REUPLOAD_GRACE_SECONDS = 20.0
"""How long a step waits for a trainer to upload a destroyed payload again."""


class PayloadRepair:
    def __init__(self, ledger: Ledger, outcomes: Outcomes, blobs: ReplicatedBlobs) -> None:
        self._ledger = ledger
        self._missing_since = outcomes.missing_since
        self._blobs = blobs
        self._previously_pending: set[str] = set()

    async def repair_pending_payloads(self) -> None:
        """Fetch payloads that were already pending in the previous pass; a newer one is probably still in transit."""
        pending_ids = set(self._ledger.view.pending)
        overdue_ids, self._previously_pending = pending_ids & self._previously_pending, pending_ids
        for update_id in self._missing_since.keys() - pending_ids:
            del self._missing_since[update_id]
        if overdue_ids:
            await self.fetch_payloads(list(overdue_ids))

    async def fetch_payloads(self, update_ids: Sequence[str]) -> list[str]:
        """Copy the payloads that this replica lacks from its peers. Return the IDs that it still lacks."""
        local_ids = await self._blobs.list_local_names(BlobKind.UPDATE)
        for update_id in self._missing_since.keys() & local_ids:
            del self._missing_since[update_id]
        absent_ids = [update_id for update_id in update_ids if update_id not in local_ids]
        results = await map_concurrently(self._fetch_payload, absent_ids)
        return [update_id for update_id, is_fetched in zip(absent_ids, results, strict=True) if not is_fetched]

    async def _fetch_payload(self, update_id: str) -> bool:
        try:
            await self._blobs.read_blob(BlobKind.UPDATE, update_id)
        except BlobMissingError:
            self._missing_since.setdefault(update_id, time.monotonic())
            return False
        except UnavailableError:
            self._missing_since.pop(update_id, None)
            return False
        self._missing_since.pop(update_id, None)
        return True

    def select_destroyed(self, update_ids: Sequence[str]) -> list[str]:
        """A saved payload was on a majority, so a majority that lacks it proves faults beyond a minority."""
        now = time.monotonic()
        return [name for name in update_ids if now - self._missing_since.get(name, now) > REUPLOAD_GRACE_SECONDS]
