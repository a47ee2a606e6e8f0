"""The storage nodes as one place in which a replica finds payloads. Without any in the roster, it holds nothing."""

import contextlib
import random
import ssl
import time
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence

from volary.codec.layout import Layout
from volary.codec.slicing import get_slice_count
from volary.concurrency import map_concurrently
from volary.identity.roster import MAX_MEMBER_COUNT
from volary.identity.signatures import Verifier
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.placement import COPY_COUNT, assign_slices
from volary.protocol.storage import COPIES_PATH, MAX_BATCH_SIZE, Bundle, CopyOrder
from volary.store.ledger.membership import Membership
from volary.store.shards.bundles import encode_bundle_envelope, get_bundle_mask, get_full_mask, merge_bundles
from volary.store.shards.calls import StorageCalls
from volary.store.shards.holdings import Holdings
from volary.store.shards.inventories import Inventories

_COPY_STALL_SECONDS = 20.0
"""The node sends nothing while it fetches a batch."""
_READ_PENALTY_SECONDS = 120.0
_UNCOMMITTED_VERSION_COUNT = 8
"""Room in the holdings for updates that are pending or abandoned, in versions."""


class StorageNodes:
    def __init__(
        self,
        layout: Layout,
        membership: Membership,
        context: ssl.SSLContext,
        verifier: Verifier,
        retained_version_count: int,
    ) -> None:
        self.layout = layout
        self._membership = membership
        self.calls = StorageCalls(layout, membership, context, verifier)
        max_update_count = MAX_MEMBER_COUNT * (retained_version_count + _UNCOMMITTED_VERSION_COUNT)
        self.holdings = Holdings(get_full_mask(layout), max_update_count)
        self.inventories = Inventories(membership, self.calls, self.holdings)
        self._penalty_end_times: dict[str, float] = {}
        """By node whose read has failed. A node with a hung disk still answers its heartbeat."""

    async def close(self) -> None:
        await self.inventories.close()
        await self.calls.close()

    @property
    def reachable_ids(self) -> frozenset[str]:
        return self.inventories.select_nodes("ready", "disk_full")

    @property
    def is_active(self) -> bool:
        """If not, the replicas copy the pending updates and compute the step alone."""
        return len(self.inventories.select_nodes("ready")) >= COPY_COUNT

    def assign_slices(self, excluded_ids: Collection[str] = ()) -> Mapping[str, int]:
        available_ids = self.inventories.select_nodes("ready").difference(excluded_ids)
        return assign_slices(get_slice_count(self.layout), frozenset(self._membership.storage_nodes), available_ids)

    def get_usual_mask(self, node_id: str) -> int:
        """Return the slices of `node_id` while every node is available."""
        node_ids = frozenset(self._membership.storage_nodes)
        return assign_slices(get_slice_count(self.layout), node_ids, node_ids).get(node_id, 0)

    def select_readable(self, update_ids: Collection[str]) -> set[str]:
        """Return the pending updates of which a replica needs no copy."""
        if not self.is_active:
            return set()
        corroborated_ids = set(filter(self.holdings.is_corroborated, update_ids))
        return corroborated_ids.difference(self.holdings.find_scarce_slices(corroborated_ids, 1, self.reachable_ids))

    def is_retained(self, update_id: str) -> bool:
        """Return whether a replica needs no copy of this committed update. An unreachable node may come back."""
        return len(self._membership.storage_nodes) >= COPY_COUNT and self.holdings.is_corroborated(update_id)

    def check_removal(self, remaining_ids: Collection[str], update_ids: Collection[str]) -> None:
        """Raise UnavailableError if only nodes outside `remaining_ids` can deliver a slice of one of `update_ids`.

        Raise RefusalError for COPY_COUNT nodes, which may hold every copy of an update that arrives after this check.
        """
        node_ids, find_scarce_slices = self.reachable_ids, self.holdings.find_scarce_slices
        if removed_ids := node_ids.difference(remaining_ids):
            if len(removed_ids) >= COPY_COUNT:
                message = f"the change revokes {len(removed_ids)} running storage nodes; revoke at most two at a time"
                raise RefusalError(Reason.ROSTER_INVALID, message)
            kept_ids = node_ids - removed_ids
            if find_scarce_slices(update_ids, 1, kept_ids) != find_scarce_slices(update_ids, 1, node_ids):
                raise UnavailableError(
                    f"only {', '.join(sorted(removed_ids))} hold some slices of pending updates; revoke at most two "
                    "storage nodes at a time, and wait until `volary status` reports no missing copies"
                )

    async def refresh_unless_readable(self, update_ids: Collection[str]) -> None:
        """Another replica may have heard of an update's copies before this one."""
        if self._membership.storage_nodes and len(self.select_readable(update_ids)) < len(update_ids):
            await self.inventories.refresh()

    async def is_absent(self, update_id: str) -> bool:
        """Return whether every node has answered, and some slice of the update is on none."""
        if not self._membership.storage_nodes:
            return True
        return await self.inventories.refresh() and bool(self.holdings.find_scarce_slices([update_id], 1))

    async def fetch_envelope(self, update_id: str) -> bytes | None:
        """Assemble an update from its slices. Return None unless reachable nodes deliver all of them."""
        node_ids, missing_mask = self._shuffle_reachable(), self.holdings.full_mask
        bundles: list[Bundle] = []

        async def read_slices(source: tuple[str, int]) -> None:
            node_id, mask = source
            with contextlib.suppress(UnavailableError):
                received = await self.calls.read_bundles(node_id, [(update_id, mask)])
                bundles.extend(received)
                if received and not mask & ~get_bundle_mask(self.layout, received[0]):
                    return
            node_ids.remove(node_id)
            self._record_read_failure(node_id)

        while missing_mask:
            sources = self.holdings.select_sources(update_id, missing_mask, self._sort_sources(node_ids))
            if sum(sources.values()) != missing_mask:
                return None
            await map_concurrently(read_slices, sources.items())
            missing_mask &= ~get_bundle_mask(self.layout, merge_bundles(bundles)) if bundles else missing_mask
        return encode_bundle_envelope(merge_bundles(bundles))

    async def copy_slices(self, node_id: str, masks: Mapping[str, int]) -> bool:
        """Have `node_id` fetch the slices in `masks`, by update ID, that it lacks. Return whether each had a source."""
        source_ids = self._shuffle_reachable()

        async def send_orders(source_orders: Sequence[CopyOrder]) -> bool:
            for start in range(0, len(source_orders), MAX_BATCH_SIZE):
                batch = source_orders[start : start + MAX_BATCH_SIZE]
                if not await self.calls.call_node(node_id, COPIES_PATH, batch, bool, _COPY_STALL_SECONDS):
                    source_ids.remove(batch[0].source_id)
                    self._record_read_failure(batch[0].source_id)
                    return False
            return True

        while True:
            orders, is_complete = defaultdict[str, list[CopyOrder]](list), True
            for update_id, mask in masks.items():
                if missing_mask := mask & ~self.holdings.get_mask(node_id, update_id):
                    source_ids = source_ids[1:] + source_ids[:1]
                    sources = self.holdings.select_sources(update_id, missing_mask, self._sort_sources(source_ids))
                    is_complete &= sum(sources.values()) == missing_mask
                    for source_id, part in sources.items():
                        orders[source_id].append(CopyOrder(update_id, part, source_id))
            if all(await map_concurrently(send_orders, orders.values(), concurrency=4)):
                return is_complete

    def _record_read_failure(self, node_id: str) -> None:
        self._penalty_end_times[node_id] = time.monotonic() + _READ_PENALTY_SECONDS

    def _sort_sources(self, node_ids: list[str]) -> list[str]:
        """Move the nodes whose reads have failed to the end, the most recent failure last."""
        now = time.monotonic()
        return sorted(node_ids, key=lambda node_id: max(now, self._penalty_end_times.get(node_id, now)))

    def _shuffle_reachable(self) -> list[str]:
        node_ids = sorted(self.reachable_ids)
        random.shuffle(node_ids)
        return node_ids
