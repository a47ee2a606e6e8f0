"""Restores lost copies of slices, and releases the updates that the store no longer needs."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Collection

from volary.concurrency import map_concurrently
from volary.protocol.errors import UnavailableError
from volary.protocol.monitoring import StorageStatus
from volary.protocol.placement import COPY_COUNT
from volary.protocol.storage import MAX_BATCH_SIZE
from volary.store.chain.index import ChainIndex
from volary.store.ledger.transactions import Ledger
from volary.store.shards.nodes import StorageNodes

ABANDONED_SECONDS = 120.0
"""An update that is neither pending nor committed this long after a node last stored it is released."""
_SETTLING_SECONDS = 1.0
"""The copies of a newer update may be in transit."""
_SCAN_CHUNK_SIZE = 2048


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
        self._pending_count = self._retained_count = 0

    def get_status(self) -> StorageStatus | None:
        if not (nodes := self._storage.inventories.list_health()):
            return None
        return StorageStatus(tuple(nodes), self._storage.is_active, self._pending_count + self._retained_count)

    async def release_updates(self) -> None:
        change_times = self._storage.holdings.change_times
        if not change_times:
            return
        await self._chain.catch_up()
        view = self._ledger.view
        self._versions = {name: version for name, version in self._versions.items() if name in change_times}
        new_ids = change_times.keys() - self._versions.keys() - view.pending.keys()
        self._versions |= {name: outcome.version or 0 for name, outcome in self._chain.get_outcomes(new_ids).items()}
        last_expired_version = view.head.version - self._retained_version_count
        released_ids = [name for name, version in self._versions.items() if version <= last_expired_version]
        # An update that has left the inbox is in the index only once that has caught up.
        if self._chain.get_hash(view.head.version) == view.head.hash and not view.control.is_halted:
            cutoff = time.monotonic() - ABANDONED_SECONDS
            released_ids += [name for name in new_ids - self._versions.keys() if change_times[name] < cutoff]
        self._storage.inventories.release_updates(released_ids)

    async def repair_pending_updates(self) -> None:
        """Only reachable copies count, since the next step needs them."""
        change_times, cutoff = self._storage.holdings.change_times, time.monotonic() - _SETTLING_SECONDS
        pending = self._ledger.view.pending if change_times else {}
        update_ids = [name for name in pending if change_times.get(name, cutoff) < cutoff]
        masks = await self._find_scarce_slices(update_ids, self._storage.reachable_ids)
        self._pending_count = len(masks)
        await self._copy_slices(masks)

    async def repair_retained_updates(self) -> None:
        """Only audits read these, so a node's copies count until it returns without them or is revoked.

        A pass copies a bounded number, which leaves the links to training.
        """
        masks = await self._find_scarce_slices(list(self._versions), None)
        self._retained_count = len(masks)
        await self._copy_slices(dict(list(masks.items())[-4 * MAX_BATCH_SIZE :]))

    async def _find_scarce_slices(self, update_ids: list[str], node_ids: Collection[str] | None) -> dict[str, int]:
        """A slice without any copy is omitted: its trainer uploads a pending update again."""
        holdings, masks = self._storage.holdings, dict[str, int]()
        if not self._storage.is_active:  # The replicas then copy the updates.
            return {}
        for start in range(0, len(update_ids), _SCAN_CHUNK_SIZE):
            scarce = holdings.find_scarce_slices(update_ids[start : start + _SCAN_CHUNK_SIZE], COPY_COUNT, node_ids)
            absent = holdings.find_scarce_slices(scarce, 1, node_ids)
            masks |= {update_id: mask & ~absent.get(update_id, 0) for update_id, mask in scarce.items()}
            await asyncio.sleep(0)
        return {update_id: mask for update_id, mask in masks.items() if mask}

    async def _copy_slices(self, masks: dict[str, int]) -> None:
        if not masks or not self._is_repairer():
            return
        masks_by_node: dict[str, dict[str, int]] = defaultdict(dict)
        for node_id, assigned_mask in self._storage.assign_slices().items():
            masks_by_node[node_id] = {name: mask & assigned_mask for name, mask in masks.items()}

        async def copy_to_node(node_id: str) -> None:
            with contextlib.suppress(UnavailableError):
                await self._storage.copy_slices(node_id, masks_by_node[node_id])

        await map_concurrently(copy_to_node, masks_by_node, len(masks_by_node))
