"""Restores lost copies of slices, and releases the updates that the store no longer needs."""

import asyncio
import itertools
import random
from collections.abc import Callable, Collection, Iterable, Set

from volary.protocol.monitoring import StorageStatus
from volary.protocol.placement import AGREEMENT_COUNT, COPY_COUNT
from volary.protocol.storage import MAX_BATCH_SIZE
from volary.store.chain.index import ChainIndex
from volary.store.ledger.transactions import Ledger
from volary.store.shards.nodes import StorageNodes

ABANDONED_SECONDS = 120.0
"""An update that is neither pending nor committed this long after a node last stored it is released."""
_MAX_REPAIR_COUNT = MAX_BATCH_SIZE
"""Updates of which one node gets a third copy in one pass."""
_SCAN_CHUNK_SIZE = 2048
_LOOKUP_CHUNK_SIZE = 128
_MAX_UNCORROBORATED_COUNT = 4096
"""Updates that only one node reports, whose outcome one pass looks up. That node may have invented them."""


class SliceMaintenance:
    def __init__(
        self,
        retained_version_count: int,
        ledger: Ledger,
        chain: ChainIndex,
        storage: StorageNodes,
        is_repairer: Callable[[], bool],
    ) -> None:
        """`is_repairer` only saves work: a node ignores an order for slices that it holds."""
        self._retained_version_count = retained_version_count
        self._ledger = ledger
        self._chain = chain
        self._storage = storage
        self._is_repairer = is_repairer
        self._versions: dict[str, int] = {}
        """Of the committed updates in the holdings."""
        self._previously_pending_ids: set[str] = set()
        self._settled_ids: set[str] = set()
        """Pending for a whole pass."""
        self._scarce_count = 0

    def get_status(self) -> StorageStatus | None:
        if not (nodes := self._storage.inventories.list_health()):
            return None
        return StorageStatus(tuple(nodes), self._storage.is_active, self._scarce_count)

    async def count_scarce_updates(self, missing_ids: Set[str], local_ids: Set[str]) -> None:
        """Count the updates that this replica lacks, and of which the reachable nodes have too few copies.

        `missing_ids` are pending or retained, and perhaps on no node.
        """
        storage, pending = self._storage, self._ledger.view.pending
        pending_ids = pending.keys() & self._settled_ids & storage.holdings.change_times.keys()
        update_ids, count = list((pending_ids | self._versions.keys() | missing_ids) - local_ids), 0
        for start in range(0, len(update_ids), _SCAN_CHUNK_SIZE):
            chunk = update_ids[start : start + _SCAN_CHUNK_SIZE]
            count += len(storage.holdings.find_scarce_slices(chunk, COPY_COUNT, storage.reachable_ids))
            await asyncio.sleep(0)
        self._scarce_count = count

    async def release_updates(self) -> None:
        change_times = self._storage.holdings.change_times
        if not change_times:
            return
        await self._chain.catch_up()
        await self._look_up_versions()
        view = self._ledger.view
        for name in self._versions.keys() - change_times.keys():
            del self._versions[name]
        new_ids = change_times.keys() - self._versions.keys() - view.pending.keys()
        single_ids = list(itertools.filterfalse(self._storage.holdings.is_corroborated, new_ids))
        new_ids.difference_update(single_ids)
        new_ids.update(random.sample(single_ids, min(len(single_ids), _MAX_UNCORROBORATED_COUNT)))
        self._add_versions(new_ids)
        last_expired_version = view.head.version - self._retained_version_count
        released_ids = [name for name, version in self._versions.items() if version <= last_expired_version]
        # An update that has left the inbox is in the index only once that has caught up.
        if self._chain.get_hash(view.head.version) == view.head.hash and not view.control.is_halted:
            cutoff = self._ledger.view_time - ABANDONED_SECONDS  # After a pause, the view lacks newer registrations.
            released_ids += [name for name in new_ids - self._versions.keys() if change_times[name] < cutoff]
        self._storage.inventories.release_updates(released_ids)
        for name in released_ids:
            self._versions.pop(name, None)

    async def _look_up_versions(self) -> None:
        """Do most of a pass's queries in parts, between which the event loop serves requests."""
        holdings = self._storage.holdings
        new_ids = holdings.change_times.keys() - self._versions.keys() - self._ledger.view.pending.keys()
        update_ids = list(filter(holdings.is_corroborated, new_ids))
        for start in range(0, len(update_ids), _LOOKUP_CHUNK_SIZE):
            self._add_versions(update_ids[start : start + _LOOKUP_CHUNK_SIZE])
            await asyncio.sleep(0)

    def _add_versions(self, update_ids: Iterable[str]) -> None:
        self._versions |= {name: outcome.version or 0 for name, outcome in self._chain.get_outcomes(update_ids).items()}

    async def repair_pending_updates(self) -> None:
        """Only reachable copies count, since the next step needs them.

        A slice with one copy holds up its step, and is copied first. Third copies follow at a bounded rate, which
        leaves the links to uploads, and the newest first, since the oldest updates are about to be committed.
        """
        storage, pending = self._storage, self._ledger.view.pending
        # The copies of an update that has just become pending may not be in the inventories yet.
        update_ids = [name for name in pending if name in self._previously_pending_ids]
        self._settled_ids = set(update_ids)
        self._previously_pending_ids = set(pending) if storage.holdings.change_times else set()
        masks = await self._find_scarce_slices(update_ids, storage.reachable_ids - storage.holdings.failing_ids)
        if masks and self._is_repairer():
            urgent_masks = storage.holdings.find_scarce_slices(masks, AGREEMENT_COUNT, storage.reachable_ids)
            urgent_items = [(name, mask & masks[name]) for name, mask in urgent_masks.items()]
            self._start_repairs("urgent", urgent_items, AGREEMENT_COUNT, len(urgent_items))
            if not urgent_masks:
                self._start_repairs("pending", list(masks.items())[::-1], COPY_COUNT, _MAX_REPAIR_COUNT)

    async def repair_retained_updates(self) -> None:
        """Only audits read these, so the copies of an unreachable node count until it is revoked."""
        masks = await self._find_scarce_slices(list(self._versions), None)
        if masks and self._is_repairer():
            sample = random.sample(list(masks.items()), min(len(masks), 4 * _MAX_REPAIR_COUNT))
            self._start_repairs("retained", sample, COPY_COUNT, len(sample))

    async def _find_scarce_slices(self, update_ids: list[str], node_ids: Collection[str] | None) -> dict[str, int]:
        """A slice that none of `node_ids` reports is omitted: its trainer uploads a pending update again."""
        holdings, masks = self._storage.holdings, dict[str, int]()
        if not self._storage.is_active:  # The replicas then copy the updates.
            return {}
        for start in range(0, len(update_ids), _SCAN_CHUNK_SIZE):
            scarce = holdings.find_scarce_slices(update_ids[start : start + _SCAN_CHUNK_SIZE], COPY_COUNT, node_ids)
            absent = holdings.find_sourceless_slices(scarce, node_ids)
            masks |= {update_id: mask & ~absent.get(update_id, 0) for update_id, mask in scarce.items()}
            await asyncio.sleep(0)
        return {update_id: mask for update_id, mask in masks.items() if mask}

    def _start_repairs(self, queue_name: str, masks: list[tuple[str, int]], copy_count: int, max_count: int) -> None:
        """Each node copies its slices of the first `max_count` updates in `masks` of which it lacks any."""
        get_mask = self._storage.holdings.get_mask
        for node_id, assigned in self._storage.assign_slices(min_copy_count=copy_count).items():
            missing = ((name, part) for name, mask in masks if (part := mask & assigned & ~get_mask(node_id, name)))
            self._storage.start_repair(queue_name, node_id, dict(itertools.islice(missing, max_count)))
