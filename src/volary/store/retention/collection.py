"""Deletes payloads.

Invariant: a payload is deleted only after its outcome is committed and past retention, or once no submit that wrote
this copy can enter the inbox, even through a transaction that timed out and lands late. A later roster may admit the
update again; that submit writes a new copy, which is kept. The exception is a trainer that has signed more than
MAX_CANDIDATE_COUNT updates with its next sequence number, none of them acknowledged: only the newest are kept.

Retention ends early for the oldest versions while full disks stop commits, since the head would never expire them.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Mapping

from volary.protocol.blobs import BlobKind
from volary.protocol.errors import Reason
from volary.protocol.update import decode_envelope
from volary.store.blobs.payload_log import Location, get_record_size
from volary.store.chain.index import ChainIndex
from volary.store.chain.outcomes import Outcomes
from volary.store.ledger.transactions import Ledger
from volary.store.peers.replication import ReplicatedBlobs

MAX_CANDIDATE_COUNT = 16
"""Per trainer. A replica can push any number of updates that a colluding trainer has signed."""

_FINAL_REFUSALS = (Reason.TOO_STALE, Reason.SEQUENCE_MISMATCH, Reason.NOT_A_MEMBER)
"""They hold for as long as the roster does."""

logger = logging.getLogger(__name__)


class PayloadCollector:
    def __init__(
        self,
        retained_version_count: int,
        ledger: Ledger,
        chain: ChainIndex,
        outcomes: Outcomes,
        blobs: ReplicatedBlobs,
        is_store_full: Callable[[], bool] = bool,
    ) -> None:
        """`is_store_full` tells whether, with this replica, too many are full for a majority to store an update."""
        self.last_evicted_version = 0
        """The payloads up to this version were deleted for lack of space, and are not repaired."""
        self._is_store_full = is_store_full
        self._retained_version_count = retained_version_count
        self._ledger = ledger
        self._chain = chain
        self._outcomes = outcomes
        self._blobs = blobs
        self._outcome_versions: dict[str, int] = {}
        self._unreferenced_ids: set[str] = set()

    async def collect_payloads(self) -> None:
        payloads = self._blobs.directory.payloads
        locations = await asyncio.to_thread(payloads.list_locations)
        update_ids = locations.keys()
        view = await self._ledger.refresh()
        await self._chain.catch_up()
        versions = {name: version for name, version in self._outcome_versions.items() if name in update_ids}
        new_ids = update_ids - versions.keys() - view.pending.keys()
        versions |= {name: outcome.version or 0 for name, outcome in self._chain.get_outcomes(new_ids).items()}
        unreferenced_ids = new_ids - versions.keys()
        self._outcome_versions = versions
        last_expired_version = view.head.version - self._retained_version_count
        expired_ids = [name for name, version in versions.items() if version <= last_expired_version]
        await self._blobs.delete_locally(BlobKind.UPDATE, expired_ids)
        # Most unreferenced payloads are submits in progress: only those seen twice are worth reading.
        suspect_ids, self._unreferenced_ids = unreferenced_ids & self._unreferenced_ids, unreferenced_ids
        dead_records = {name: locations[name] for name in suspect_ids if await self._is_dead(name)}
        live_records = {name: locations[name] for name in suspect_ids - dead_records.keys()}
        dead_records |= await self._select_excess_records(live_records)
        await asyncio.to_thread(payloads.delete_records, dead_records)
        if self._is_store_full() and self._blobs.directory.is_full():
            await asyncio.to_thread(self._evict_oldest_versions)

    def _evict_oldest_versions(self) -> None:
        """Only whole segments free space. Delete none unless they end the shortage, which may have another cause."""
        directory, versions, candidates = self._blobs.directory, self._outcome_versions, []
        for file_size, records in directory.payloads.close_segments():
            kept_ids = records.keys() - versions.keys()
            freed_size = file_size - sum(get_record_size(records[name]) for name in kept_ids)
            if freed_size > 0:
                candidates.append(
                    (max((versions.get(name, 0) for name in records), default=0), freed_size, records, kept_ids)
                )
        # Some file systems report freed space only seconds later, so it is counted instead of measured.
        if (missing_size := directory.get_missing_bytes()) > sum(freed_size for _, freed_size, *_ in candidates):
            return
        for version, freed_size, records, kept_ids in sorted(candidates, key=lambda item: item[0]):
            if missing_size > 0 and directory.payloads.move_records(kept_ids):
                missing_size -= freed_size
                logger.warning("the disks are full; deleting retained updates", extra={"last_version": version})
                self.last_evicted_version = max(self.last_evicted_version, version)
                directory.payloads.delete_records(records)

    async def _select_excess_records(self, locations: Mapping[str, Location]) -> dict[str, Location]:
        candidate_ids = defaultdict[str, list[str]](list)
        for update_id in sorted(locations, key=locations.__getitem__) if len(locations) > MAX_CANDIDATE_COUNT else ():
            if (envelope := await self._blobs.read_locally(BlobKind.UPDATE, update_id)) is not None:
                header, view = decode_envelope(envelope)[0], self._ledger.view
                if header.sequence == view.get_last_sequence(header.trainer) + 1 and not view.control.is_halted:
                    candidate_ids[header.trainer].append(update_id)
        return {name: locations[name] for names in candidate_ids.values() for name in names[:-MAX_CANDIDATE_COUNT]}

    async def _is_dead(self, update_id: str) -> bool:
        envelope = await self._blobs.read_locally(BlobKind.UPDATE, update_id)
        if envelope is None:
            return False
        header, _ = decode_envelope(envelope)
        view = self._ledger.view
        refusal = view.find_refusal(header)
        # A replica stores a payload only after admitting it, so its sequence number was next at that time.
        if refusal is None or refusal.reason not in _FINAL_REFUSALS or view.control.is_halted:
            return False
        return not await self._outcomes.is_saved(update_id)
