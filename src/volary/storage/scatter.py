"""Writes the slices of an update to their holders.

Invariant: `store_bundle` returns only after COPY_COUNT different nodes have fsynced each slice.
"""

import asyncio
import logging
import math
import time
from collections import defaultdict, deque
from collections.abc import Mapping

from volary.codec.layout import Layout
from volary.codec.slicing import get_slice_count
from volary.protocol.errors import UnavailableError
from volary.protocol.placement import COPY_COUNT, assign_slices, select_covered
from volary.protocol.storage import BUNDLES_PATH, Bundle
from volary.store.ledger.membership import Membership
from volary.store.shards.bundles import get_full_mask, select_pieces
from volary.store.shards.calls import StorageCalls

MIN_SLOW_SECONDS = 5.0
"""A replacement sends the slices again, and the step then copies them to their usual holder."""
_SLOW_FACTOR = 3
"""A node is slow if it takes this many times as long as all but two, and at least MIN_SLOW_SECONDS."""
_MIN_PENALTY_SECONDS = 15.0
_MAX_PENALTY_SECONDS = 120.0
"""For a node that is slow or does not report its copies. A probe shows neither, so each repetition doubles it."""
_MAX_BASE_SECONDS = 1.5
_BASE_SAMPLE_COUNT = 1024

logger = logging.getLogger(__name__)


class Scatter:
    def __init__(self, layout: Layout, membership: Membership, calls: StorageCalls) -> None:
        self._layout = layout
        self._membership = membership
        self._calls = calls
        self._probe_times: dict[str, float] = {}
        """By node that receives no slices for now: the earliest time of its next probe."""
        self._down_ids: set[str] = set()
        """Those of them that have failed, and are not merely slow."""
        self._penalties: dict[str, tuple[float, float]] = {}
        """By node: the duration and the end of its last penalty."""
        self._recent_seconds = deque[float](maxlen=_BASE_SAMPLE_COUNT)

    def count_working_nodes(self) -> int:
        """A slow node does not count, since the replicas take a new upload sooner than it would."""
        return len(self._membership.storage_nodes.keys() - self._probe_times.keys())

    def suspend_unreported_nodes(self, stored_masks: Mapping[str, int], reported_masks: Mapping[str, int]) -> list[str]:
        """Stop using the nodes that have accepted slices of an update, but not reported them, and return those.

        Return none if they are so many that the replicas are the likelier cause.
        """
        node_ids = [node_id for node_id, mask in stored_masks.items() if mask & ~reported_masks.get(node_id, 0)]
        if len(node_ids) >= COPY_COUNT:
            return []
        for node_id in node_ids:
            self._down_ids.add(node_id)
            self._penalize_node(node_id)
        return node_ids

    async def probe_nodes(self) -> None:
        """Use a node again once it accepts an empty write."""

        async def probe_node(node_id: str) -> None:
            try:
                if node_id in self._membership.storage_nodes:
                    await self._calls.call_node(node_id, BUNDLES_PATH, [], bool)
            except UnavailableError:
                return
            if self._probe_times[node_id] <= time.monotonic():
                del self._probe_times[node_id]
                self._down_ids.discard(node_id)

        due_ids = [node_id for node_id, probe_time in self._probe_times.items() if probe_time <= time.monotonic()]
        await asyncio.gather(*map(probe_node, due_ids))

    async def store_bundle(self, bundle: Bundle, stored_masks: dict[str, int] | None = None) -> float:
        """A failed or slow node is replaced for each of its slices, and its write still counts if it ends.

        `stored_masks` has the slices that each node holds already, and receives those that it then confirms.

        Return the seconds until all but two nodes had answered, or the excess over the fastest recent scatter if
        that is more. Uploads thus slow down for a queue at one node, before it is replaced, but not for its distance.
        """
        stored_masks = {} if stored_masks is None else stored_masks
        sent_masks = defaultdict(int, stored_masks)
        writes: dict[asyncio.Future[bool], tuple[str, int]] = {}
        failed_ids: set[str] = set()
        first_time = start_time = time.monotonic()
        slow_time, typical_seconds = math.inf, 0.0
        while select_covered(stored_masks.values(), COPY_COUNT) != get_full_mask(self._layout):
            for node_id, mask in self._assign_slices(failed_ids).items():
                if added_mask := mask & ~sent_masks[node_id]:
                    sent_masks[node_id] |= added_mask
                    write = self._calls.push_bundle(node_id, select_pieces(bundle, added_mask))
                    writes[write] = node_id, added_mask
                    start_time, slow_time = time.monotonic(), math.inf
            timeout = None if slow_time == math.inf else slow_time - time.monotonic()
            done, _ = await asyncio.wait(writes, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
            for write in done:
                node_id, mask = writes.pop(write)
                if write.result():
                    stored_masks[node_id] = stored_masks.get(node_id, 0) | mask
                else:
                    failed_ids.add(node_id)
                    self._down_ids.add(node_id)
                    self._suspend_node(node_id, 0.0)
            now = time.monotonic()
            if not done:
                # While one node is replaced, each slice keeps two usual holders, and the step waits for no copy.
                for node_id, _ in writes.values():
                    if self._probe_times.keys() <= self._down_ids or now - first_time >= 2 * MIN_SLOW_SECONDS:
                        self._penalize_node(node_id)
                slow_time = now + MIN_SLOW_SECONDS
            elif slow_time == math.inf and len(writes) <= min(len(stored_masks), COPY_COUNT - 1):
                slow_time = start_time + max(MIN_SLOW_SECONDS, _SLOW_FACTOR * (now - start_time))
                typical_seconds = typical_seconds or now - start_time
        for write in writes:
            write.cancel()
        self._recent_seconds.append(seconds := time.monotonic() - first_time)
        return max(typical_seconds, seconds - min(_MAX_BASE_SECONDS, *self._recent_seconds))

    def _assign_slices(self, failed_ids: set[str]) -> dict[str, int]:
        """Slow nodes are used if the others are too few."""
        node_ids = frozenset(self._membership.storage_nodes)
        for available_ids in (
            node_ids.difference(failed_ids, self._probe_times),
            node_ids - failed_ids - self._down_ids,
        ):
            if len(available_ids) >= COPY_COUNT:
                return dict(assign_slices(get_slice_count(self._layout), node_ids, available_ids))
        raise UnavailableError(f"{len(available_ids)} storage nodes accept slices, {COPY_COUNT} must")

    def _penalize_node(self, node_id: str) -> None:
        seconds, end_time = self._penalties.get(node_id, (0.0, -math.inf))
        if (now := time.monotonic()) >= end_time:
            is_repeated = now - end_time < _MAX_PENALTY_SECONDS
            seconds = min(2 * seconds, _MAX_PENALTY_SECONDS) if is_repeated else _MIN_PENALTY_SECONDS
            self._penalties[node_id] = seconds, now + seconds
            self._suspend_node(node_id, seconds)

    def _suspend_node(self, node_id: str, seconds: float) -> None:
        if node_id not in self._probe_times:
            logger.warning("a storage node is slow or down", extra={"node": node_id})
        self._probe_times[node_id] = max(self._probe_times.get(node_id, 0.0), time.monotonic() + seconds)
