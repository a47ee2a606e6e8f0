"""Fetches slices from other nodes, as replicas order.

Every replica that drives a step sends the same orders, each with sources of its own choice. A slice that is being
fetched is therefore not fetched again, unless that attempt fails.
"""

import asyncio
import contextlib
from collections.abc import Mapping

from volary.concurrency import cancel_tasks
from volary.protocol.errors import RefusalError, UnavailableError
from volary.protocol.storage import COPY_TIMEOUT_SECONDS
from volary.protocol.update import compute_update_id
from volary.storage.slice_log import SliceLog
from volary.store.shards.calls import StorageCalls


class SliceCopies:
    def __init__(self, log: SliceLog, calls: StorageCalls) -> None:
        self._log = log
        self._calls = calls
        self._fetches: dict[asyncio.Task[None], dict[str, int]] = {}
        """Each with its slices by update ID."""

    async def close(self) -> None:
        await cancel_tasks(self._fetches)

    async def copy_slices(self, source_id: str, masks: Mapping[str, int]) -> bool:
        """Return whether this node holds the slices in `masks`, by update ID, afterwards."""
        unclaimed_masks, other_fetches = self._select_missing(masks), []
        for fetch, fetched_masks in self._fetches.items():
            if shared_ids := [name for name, mask in unclaimed_masks.items() if mask & fetched_masks.get(name, 0)]:
                other_fetches.append(fetch)
                unclaimed_masks |= {name: unclaimed_masks[name] & ~fetched_masks[name] for name in shared_ids}
        await asyncio.wait([self._start_fetch(source_id, unclaimed_masks), *other_fetches])
        if other_fetches:
            await asyncio.wait([self._start_fetch(source_id, self._select_missing(masks))])
        return not self._select_missing(masks)

    def _select_missing(self, masks: Mapping[str, int]) -> dict[str, int]:
        return {name: missing for name, mask in masks.items() if (missing := mask & ~self._log.get_mask(name))}

    def _start_fetch(self, source_id: str, masks: dict[str, int]) -> asyncio.Task[None]:
        """The task outlives its request, since other requests may wait for it."""
        task = asyncio.create_task(self._fetch_slices(source_id, [item for item in masks.items() if item[1]]))
        self._fetches[task] = masks
        task.add_done_callback(self._fetches.pop)
        return task

    async def _fetch_slices(self, source_id: str, masks: list[tuple[str, int]]) -> None:
        """After a failure, the replica names another source."""
        with contextlib.suppress(TimeoutError, UnavailableError, RefusalError):
            if masks:
                bundles = await asyncio.wait_for(self._calls.read_bundles(source_id, masks), COPY_TIMEOUT_SECONDS)
                await self._log.store_bundles((compute_update_id(bundle.header), bundle) for bundle in bundles)
