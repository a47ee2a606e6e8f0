"""Writes the slices of an update to their holders.

Invariant: `store_bundle` returns, or calls `on_durable`, only after COPY_COUNT different nodes have fsynced each slice.
"""

import asyncio
import logging
import math
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Mapping
from typing import TypeAlias

from volary.codec.layout import Layout
from volary.codec.slicing import get_slice_count
from volary.protocol.errors import UnavailableError
from volary.protocol.placement import COPY_COUNT, assign_local_replacements, assign_slices, select_covered
from volary.protocol.storage import BUNDLES_PATH, Bundle
from volary.store.ledger.membership import Membership
from volary.store.shards.bundles import get_full_mask, select_pieces
from volary.store.shards.calls import StorageCalls

_Writes: TypeAlias = dict[asyncio.Future[bool], tuple[str, int]]
"""Each with its node and its slices."""

MIN_LATE_SECONDS = 0.25
_LATE_FACTOR = 1.5
"""A node is late if it takes this many times as long as all but two, and MIN_LATE_SECONDS over the best scatter."""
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


async def _wait_for_writes(writes: _Writes, deadline: float) -> set[asyncio.Future[bool]]:
    timeout = None if deadline == math.inf else deadline - time.monotonic()
    return (await asyncio.wait(writes, timeout=timeout, return_when=asyncio.FIRST_COMPLETED))[0]


class Scatter:
    def __init__(self, layout: Layout, membership: Membership, calls: StorageCalls, local_id: str = "") -> None:
        self._local_id = local_id
        self._layout = layout
        self._membership = membership
        self._calls = calls
        self._probe_times: dict[str, float] = {}
        """By node that receives no slices for now: the earliest time of its next probe."""
        self._down_ids: set[str] = set()
        """Those of them that have failed, and are not merely slow."""
        self._penalties: dict[str, tuple[float, float]] = {}
        """By node: the duration and the end of its last penalty."""
        self.late_counts = Counter[str]()
        """By node: the scatters in which it was late, since the caller cleared it."""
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

    async def store_bundle(
        self,
        bundle: Bundle,
        stored_masks: dict[str, int] | None = None,
        on_durable: Callable[[], None] | None = None,
        is_congested: bool = False,
    ) -> float:
        """A failed or slow node is replaced for each of its slices, and its write still counts if it ends.

        `stored_masks` has the slices that each node holds already, and receives those that it confirms until each has
        COPY_COUNT copies. `on_durable` is called then. With it, the slices of up to two late nodes get further copies,
        mostly on this node, and the call returns once the late writes have ended too, since the step needs them.
        If `is_congested`, this node also replaces the nodes that are down.

        Return the seconds until all but two nodes had answered, or the excess over the fastest recent scatter if
        that is more. Uploads thus slow down for a queue at one node, before it is replaced, but not for its distance.
        """
        stored_masks = {} if stored_masks is None else stored_masks
        sent_masks = defaultdict(int, stored_masks)
        writes: _Writes = {}
        failed_ids, late_ids = set[str](), set[str]()
        first_time = start_time = time.monotonic()
        slow_time = late_time = math.inf
        typical_seconds, base_seconds = 0.0, min(self._recent_seconds, default=_MAX_BASE_SECONDS)
        try:
            while select_covered(stored_masks.values(), COPY_COUNT) != get_full_mask(self._layout):
                for node_id, mask in self._assign_slices(failed_ids, late_ids, is_congested).items():
                    if added_mask := mask & ~sent_masks[node_id]:
                        sent_masks[node_id] |= added_mask
                        write = self._calls.push_bundle(node_id, select_pieces(bundle, added_mask))
                        writes[write] = node_id, added_mask
                        if not late_ids:
                            start_time, slow_time = time.monotonic(), math.inf
                done = await _wait_for_writes(writes, min(slow_time, late_time))
                for write in done:
                    node_id, mask = writes.pop(write)
                    if self._check_write(node_id, write):
                        stored_masks[node_id] = stored_masks.get(node_id, 0) | mask
                    else:
                        failed_ids.add(node_id)
                now = time.monotonic()
                if not done and late_time < slow_time:
                    late_time = math.inf
                    late_ids = {node_id for node_id, _ in writes.values()} if len(writes) < COPY_COUNT else set()
                    self.late_counts.update(late_ids)
                elif not done:
                    slow_time = self._penalize_slow_nodes(writes, first_time)
                elif slow_time == math.inf and len(writes) <= min(len(stored_masks), COPY_COUNT - 1):
                    slow_time = start_time + max(MIN_SLOW_SECONDS, _SLOW_FACTOR * (now - start_time))
                    typical_seconds = typical_seconds or now - start_time
                    if on_durable:
                        late_time = start_time + max(_LATE_FACTOR * (now - start_time), base_seconds + MIN_LATE_SECONDS)
            end_time = time.monotonic()
            if on_durable:
                on_durable()
            late_writes = {write: item for write, item in writes.items() if item[0] in late_ids}
            end_time = max(end_time, await self._finish_late_writes(late_writes, first_time, slow_time))
        finally:
            for write in writes:
                write.cancel()
        self._recent_seconds.append(seconds := end_time - first_time)
        return max(typical_seconds, seconds - min(_MAX_BASE_SECONDS, base_seconds, seconds))

    async def _finish_late_writes(self, writes: _Writes, first_time: float, slow_time: float) -> float:
        """Return when the last one ended or proved slow. A node that is down shows no queue, and does not count."""
        end_time = first_time
        while any(node_id not in self._probe_times for node_id, _ in writes.values()):
            if not (done := await _wait_for_writes(writes, slow_time)):
                end_time, slow_time = time.monotonic(), self._penalize_slow_nodes(writes, first_time)
            for write in done:
                if self._check_write(writes.pop(write)[0], write):
                    end_time = time.monotonic()
        return end_time

    def _check_write(self, node_id: str, write: asyncio.Future[bool]) -> bool:
        if not write.result():
            self._down_ids.add(node_id)
            self._suspend_node(node_id, 0.0)
        return write.result()

    def _penalize_slow_nodes(self, writes: _Writes, first_time: float) -> float:
        """Return when the next one is due.

        While one node is replaced, each slice keeps two usual holders, and the step waits for no copy.
        """
        now = time.monotonic()
        for node_id, _ in writes.values():
            if self._probe_times.keys() <= self._down_ids or now - first_time >= 2 * MIN_SLOW_SECONDS:
                self._penalize_node(node_id)
        return now + MIN_SLOW_SECONDS

    def _assign_slices(self, failed_ids: set[str], late_ids: set[str], is_congested: bool) -> Mapping[str, int]:
        """Late and then slow nodes are used if the others are too few."""
        node_ids, slice_count = frozenset(self._membership.storage_nodes), get_slice_count(self._layout)
        for available_ids in (
            node_ids.difference(failed_ids, self._probe_times, late_ids),
            node_ids.difference(failed_ids, self._probe_times),
            node_ids - failed_ids - self._down_ids,
        ):
            if len(available_ids) >= COPY_COUNT:
                if late_ids or is_congested:
                    return assign_local_replacements(slice_count, node_ids, available_ids, self._local_id)
                return assign_slices(slice_count, node_ids, available_ids)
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
