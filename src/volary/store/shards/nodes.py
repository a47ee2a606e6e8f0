"""The storage nodes as one place in which a replica finds payloads. Without any in the roster, it holds nothing."""

import asyncio
import contextlib
import itertools
import random
import ssl
import time
from collections import Counter
from collections.abc import Collection, Mapping, Set

from volary.codec.layout import Layout
from volary.codec.slicing import get_slice_count
from volary.concurrency import cancel_tasks, map_concurrently
from volary.identity.roster import MAX_MEMBER_COUNT
from volary.identity.signatures import Verifier
from volary.protocol.errors import UnavailableError
from volary.protocol.placement import AGREEMENT_COUNT, COPY_COUNT, assign_slices
from volary.protocol.storage import COPIES_PATH, COPY_TIMEOUT_SECONDS, MAX_BATCH_SIZE, Bundle, CopyOrder
from volary.store.ledger.membership import Membership
from volary.store.shards.bundles import encode_bundle_envelope, get_bundle_mask, get_full_mask, merge_bundles
from volary.store.shards.calls import StorageCalls
from volary.store.shards.holdings import Holdings
from volary.store.shards.inventories import Inventories

STALL_PENALTY_SECONDS = 60.0
SLOW_READ_SECONDS = 2.0

_COPY_STALL_SECONDS = 2 * COPY_TIMEOUT_SECONDS + 5
"""The node sends nothing while it waits for another order's source, and then for this one's."""
_COPY_CONCURRENCY = 8
"""Orders per node, which hide each other's round trips."""
_READ_PENALTY_SECONDS = 120.0
_MIN_REMAINING_COPY_COUNT = 2
"""Per slice, after a revocation. A single copy may be damaged or unreadable before its node's scrub detects that."""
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
        version_count = retained_version_count + _UNCOMMITTED_VERSION_COUNT
        self.holdings = Holdings(get_full_mask(layout), MAX_MEMBER_COUNT * version_count)
        self.inventories = Inventories(membership, self.calls, self.holdings, version_count)
        self._penalty_end_times: dict[str, float] = {}
        """By node whose read has failed. A node with a hung disk still answers its heartbeat."""
        self._stall_end_times: dict[str, float] = {}
        self._repairs: dict[tuple[str, str], asyncio.Task[None]] = {}

    async def close(self) -> None:
        await cancel_tasks(self._repairs.values())
        await self.inventories.close()
        await self.calls.close()

    @property
    def reachable_ids(self) -> frozenset[str]:
        return self.inventories.select_nodes("ready", "disk_full")

    @property
    def denied_ids(self) -> frozenset[str]:
        """The roster lists these nodes, but a lost roster has revoked them. They are not called."""
        return self._membership.denied_node_ids

    @property
    def denied_fingerprints(self) -> tuple[str, ...]:
        return self._membership.denied_storage_fingerprints

    @property
    def is_active(self) -> bool:
        """If not, the replicas copy the pending updates and compute the step alone."""
        return len(self.inventories.select_nodes("ready")) >= COPY_COUNT

    @property
    def can_compute_step(self) -> bool:
        return self.is_active and len(self.inventories.select_nodes("ready") - self.stalled_ids) >= AGREEMENT_COUNT

    @property
    def has_failing_reads(self) -> bool:
        """Recent reads have failed or been slow at as many reachable nodes as hold a slice."""
        now = time.monotonic()
        return sum(self._penalty_end_times.get(key, now) > now for key in self.reachable_ids) >= COPY_COUNT

    @property
    def stalled_ids(self) -> set[str]:
        """These nodes have held up a recent step, and get no part of the next ones."""
        return {node_id for node_id, end_time in self._stall_end_times.items() if time.monotonic() < end_time}

    def record_step_stall(self, node_id: str) -> None:
        self._stall_end_times[node_id] = time.monotonic() + STALL_PENALTY_SECONDS

    def assign_slices(self, excluded_ids: Collection[str] = (), min_copy_count: int = COPY_COUNT) -> Mapping[str, int]:
        node_ids = frozenset(self._membership.storage_nodes)
        available_ids = self.inventories.select_nodes("ready").difference(excluded_ids)
        return assign_slices(get_slice_count(self.layout), node_ids, available_ids, min_copy_count)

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

    def may_hold(self, update_id: str) -> bool:
        """Return whether the nodes have reported the update, or enough of them may hold it without having said so."""
        unreported_ids = self._membership.storage_nodes.keys() - self.holdings.masks.keys()
        unknown_ids = unreported_ids | self.inventories.select_incomplete_nodes()
        return len(unknown_ids) >= COPY_COUNT or self.holdings.is_corroborated(update_id)

    def select_dependent_updates(self, removed_ids: Set[str], update_ids: Collection[str]) -> list[str]:
        """Return the updates with a slice that `removed_ids` may hold, and that has too few other reachable copies."""
        masks = self.holdings.find_scarce_slices(
            update_ids, _MIN_REMAINING_COPY_COUNT, self.reachable_ids - removed_ids
        )
        if not removed_ids <= self.reachable_ids - self.inventories.select_incomplete_nodes():
            return list(masks)
        get_mask = self.holdings.get_mask
        return [name for name, mask in masks.items() if any(mask & get_mask(key, name) for key in removed_ids)]

    async def refresh_unless_readable(self, update_ids: Collection[str]) -> None:
        """Another replica may have heard of an update's copies before this one."""
        unread_ids = list(set(update_ids) - self.select_readable(update_ids))

        def are_all_readable() -> bool:
            while unread_ids and self.select_readable(unread_ids[-1:]):
                unread_ids.pop()
            return not unread_ids

        await self.inventories.refresh(are_all_readable)
        self.inventories.recall_updates(unread_ids)

    async def select_absent(self, update_ids: Collection[str]) -> set[str]:
        """Return the updates with a slice that is on no node, if each node has just stated all that it holds."""
        if self.denied_ids or self.inventories.select_nodes("unreachable"):
            return set()
        if not self._membership.storage_nodes:
            return set(update_ids)
        if not await self.inventories.confirm_holdings(update_ids) or self.inventories.select_incomplete_nodes():
            return set()
        return set(self.holdings.find_sourceless_slices(update_ids))

    async def fetch_envelope(self, update_id: str, is_quick: bool = False) -> bytes | None:
        """Assemble an update from its slices. Return None unless reachable nodes deliver all of them.

        With `is_quick`, each node has SLOW_READ_SECONDS, and one whose reads have failed or been slow is not asked.
        """
        node_ids, missing_mask = self._shuffle_reachable(), self.holdings.full_mask
        if is_quick:
            node_ids = [key for key in node_ids if self._penalty_end_times.get(key, 0.0) <= time.monotonic()]
        bundles: list[Bundle] = []

        async def read_slices(source: tuple[str, int]) -> None:
            (node_id, mask), start_time = source, time.monotonic()
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(SLOW_READ_SECONDS if is_quick else None):
                    received = await self.calls.read_bundles(node_id, [(update_id, mask)])
                bundles.extend(received)
                is_complete = received and not mask & ~get_bundle_mask(self.layout, received[0])
                if is_complete and time.monotonic() - start_time <= SLOW_READ_SECONDS:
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

    def start_repair(self, queue_name: str, node_id: str, masks: Mapping[str, int]) -> None:
        """Run `copy_slices` in the background, unless that queue of the node is busy. A slow node delays no other."""

        async def copy_slices() -> None:
            with contextlib.suppress(UnavailableError):
                await self.copy_slices(node_id, masks)

        if masks and (key := (queue_name, node_id)) not in self._repairs:
            self._repairs[key] = asyncio.create_task(copy_slices())
            self._repairs[key].add_done_callback(lambda _: self._repairs.pop(key))

    async def copy_slices(self, node_id: str, masks: Mapping[str, int]) -> bool:
        """Have `node_id` fetch the slices in `masks`, by update ID, that it lacks. Return whether each had a source."""
        source_ids = [source_id for source_id in self._shuffle_reachable() if source_id != node_id]
        failed_ids: set[str] = set()

        async def send_order(order: CopyOrder) -> str | None:
            """Return the source if it has delivered."""
            if order.source_id not in failed_ids:
                if await self.calls.call_node(node_id, COPIES_PATH, order, bool, _COPY_STALL_SECONDS):
                    return order.source_id
                failed_ids.add(order.source_id)
                self._record_read_failure(order.source_id)
            return None

        while True:
            orders, is_complete = self._create_orders(node_id, masks, source_ids)
            if all(delivered_ids := await map_concurrently(send_order, orders, _COPY_CONCURRENCY)):
                return is_complete
            # A source that has delivered some orders may only be overloaded, and may be the last holder.
            source_ids = [name for name in source_ids if name not in failed_ids or name in delivered_ids]
            failed_ids.clear()
            completed = [order for order, name in zip(orders, delivered_ids, strict=True) if name]
            masks = dict(masks)
            for order in completed:
                masks |= {name: masks[name] & ~mask for name, mask in order.masks.items()}

    def _create_orders(
        self, node_id: str, masks: Mapping[str, int], source_ids: list[str]
    ) -> tuple[list[CopyOrder], bool]:
        """Return orders that rotate among the sources, and whether they cover every slice that `node_id` lacks."""
        orders, is_complete = list[CopyOrder](), True
        open_orders: dict[str, CopyOrder] = {}
        piece_counts: Counter[str] = Counter()
        rotations = [self._sort_sources(source_ids[i:] + source_ids[:i]) for i in range(max(1, len(source_ids)))]
        for (update_id, mask), rotation in zip(masks.items(), itertools.cycle(rotations)):
            if missing_mask := mask & ~self.holdings.get_mask(node_id, update_id):
                sources = self.holdings.select_sources(update_id, missing_mask, rotation)
                is_complete &= sum(sources.values()) == missing_mask
                for source_id, part in sources.items():
                    if source_id not in open_orders or piece_counts[source_id] >= MAX_BATCH_SIZE:
                        open_orders[source_id], piece_counts[source_id] = CopyOrder(source_id, {}), 0
                        orders.append(open_orders[source_id])
                    open_orders[source_id].masks[update_id] = part
                    piece_counts[source_id] += part.bit_count()
        return orders, is_complete

    def _record_read_failure(self, node_id: str) -> None:
        self._penalty_end_times[node_id] = time.monotonic() + _READ_PENALTY_SECONDS
        self.inventories.request_route_check(node_id)

    def _sort_sources(self, node_ids: list[str]) -> list[str]:
        """Move the nodes whose reads have failed to the end, the most recent last, then overdue or failing ones."""
        now = time.monotonic()

        def get_sort_key(node_id: str) -> tuple[bool, float]:
            is_suspect = self.inventories.is_overdue(node_id) or node_id in self.holdings.failing_ids
            return is_suspect, max(now, self._penalty_end_times.get(node_id, now))

        return sorted(node_ids, key=get_sort_key)

    def _shuffle_reachable(self) -> list[str]:
        node_ids = sorted(self.reachable_ids)
        random.shuffle(node_ids)
        return node_ids
