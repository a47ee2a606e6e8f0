"""What each storage node has told this replica that it holds. No I/O.

A node may lie about itself, which makes it one of the two nodes whose loss an update survives.

Invariant: a slice on a failing disk never counts as a copy, since its node keeps reporting what it once fsynced.
It remains a source, because the disk may still be readable.
"""

import functools
import itertools
import sys
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from volary.protocol.placement import COPY_COUNT, select_covered


class Holdings:
    def __init__(self, full_mask: int, max_update_count: int) -> None:
        """`max_update_count` is per node, and bounds the memory that a lying one can occupy."""
        self.full_mask = full_mask
        self._max_update_count = max_update_count
        self.masks: dict[str, dict[str, int]] = {}
        """By node, and then by update ID."""
        self.change_times: dict[str, float] = {}
        """By update ID: when a node last reported it."""
        self.truncated_ids: set[str] = set()
        """The nodes that have reported more than `max_update_count` updates."""
        self.failing_ids: set[str] = set()
        """The nodes whose last report had `is_disk_failing`."""
        self._reporter_counts: Counter[str] = Counter()
        self._durable_ids: set[str] = set()
        """Some of the updates of which COPY_COUNT nodes have reported each slice. Most scans skip them."""

    def apply_changes(self, node_id: str, masks: Mapping[str, int], now: float) -> None:
        node_masks = self.masks.setdefault(node_id, {})
        for name, mask in masks.items():
            if name in node_masks or len(node_masks) < self._max_update_count:
                update_id = sys.intern(name)
                self._reporter_counts[update_id] += update_id not in node_masks
                if node_masks.get(update_id, 0) & ~mask:
                    self._durable_ids.discard(update_id)
                node_masks[update_id], self.change_times[update_id] = mask & self.full_mask, now
            else:
                self.truncated_ids.add(node_id)

    def remove_node(self, node_id: str) -> None:
        self.truncated_ids.discard(node_id)
        self.failing_ids.discard(node_id)
        for update_id in self.masks.pop(node_id, {}):
            self._durable_ids.discard(update_id)
            self._reporter_counts[update_id] -= 1
            if not self._reporter_counts[update_id]:
                del self.change_times[update_id], self._reporter_counts[update_id]

    def remove_update(self, update_id: str) -> list[str]:
        """Return the nodes that had reported it."""
        self.change_times.pop(update_id, None)
        self._reporter_counts.pop(update_id, None)
        self._durable_ids.discard(update_id)
        return [node_id for node_id, masks in self.masks.items() if masks.pop(update_id, None) is not None]

    def is_corroborated(self, update_id: str) -> bool:
        """Return whether two nodes have reported the update. One could claim an update that only replicas hold."""
        return self._reporter_counts.get(update_id, 0) > 1

    def get_mask(self, node_id: str, update_id: str) -> int:
        return self.masks[node_id].get(update_id, 0) if node_id in self.masks else 0

    def find_scarce_slices(
        self, update_ids: Collection[str], copy_count: int, node_ids: Collection[str] | None = None
    ) -> dict[str, int]:
        """Return, by update that has any, the slices with under `copy_count` copies on `node_ids` (default: all)."""
        counted_ids = set(self.masks if node_ids is None else node_ids) - self.failing_ids
        return self._find_scarce_reports(update_ids, copy_count, counted_ids)

    def find_sourceless_slices(
        self, update_ids: Collection[str], node_ids: Collection[str] | None = None
    ) -> dict[str, int]:
        """Return, by update that has any, the slices that none of `node_ids` (default: all) has reported."""
        return self._find_scarce_reports(update_ids, 1, self.masks if node_ids is None else node_ids)

    def _find_scarce_reports(
        self, update_ids: Collection[str], copy_count: int, node_ids: Collection[str]
    ) -> dict[str, int]:
        included_ids = self.masks.keys() & node_ids
        if copy_count + len(self.masks) - len(included_ids) <= COPY_COUNT:
            unknown_ids = list(itertools.filterfalse(self._durable_ids.__contains__, update_ids))
            update_ids = self._scan_updates(unknown_ids, COPY_COUNT, self.masks)
            self._durable_ids.update(set(unknown_ids).difference(update_ids))
        return self._scan_updates(update_ids, copy_count, included_ids)

    def _scan_updates(self, update_ids: Collection[str], copy_count: int, node_ids: Iterable[str]) -> dict[str, int]:
        @functools.cache  # Most updates have the same masks.
        def select_scarce(*masks: int | None) -> int:
            return self.full_mask & ~select_covered(filter(None, masks), copy_count)

        inventories = [self.masks[node_id] for node_id in node_ids] or [{}]
        scarce_masks = map(select_scarce, *(map(masks.get, update_ids) for masks in inventories))
        return {update_id: mask for update_id, mask in zip(update_ids, scarce_masks, strict=True) if mask}

    def get_counted_masks(self, update_id: str) -> dict[str, int]:
        """Return, by node, the slices of `update_id` that count as copies."""
        return {key: masks.get(update_id, 0) for key, masks in self.masks.items() if key not in self.failing_ids}

    def is_durable(self, update_id: str) -> bool:
        if self._reporter_counts.get(update_id, 0) < COPY_COUNT:
            return False
        return select_covered(self.get_counted_masks(update_id).values(), COPY_COUNT) == self.full_mask

    def select_sources(self, update_id: str, mask: int, node_ids: Iterable[str]) -> dict[str, int]:
        """Divide the slices in `mask` among their first holders in `node_ids`. One without a holder is omitted."""
        sources = {}
        for node_id in node_ids:
            if held := self.get_mask(node_id, update_id) & mask:
                sources[node_id], mask = held, mask & ~held
        return sources
