"""Which storage nodes hold and compute each slice. A set of slices is a bit mask.

Placement only balances the load. Nothing is safe because of it, so nodes may disagree about who is available.
"""

import functools
from collections.abc import Iterable, Mapping

from volary.protocol.chain import rank_candidates

COPY_COUNT = 3
"""Of each slice of an acknowledged update. A roster with fewer storage nodes uses none."""
AGREEMENT_COUNT = 2
"""Nodes that must compute the same output for a slice."""


def list_slices(mask: int) -> list[int]:
    return [index for index in range(mask.bit_length()) if mask >> index & 1]


def create_mask(indices: Iterable[int]) -> int:
    return sum(1 << index for index in set(indices))


def select_covered(masks: Iterable[int], copy_count: int) -> int:
    """Return the slices that occur in at least `copy_count` of `masks`."""
    levels = [0] * copy_count
    for mask in masks:
        for index, level in enumerate(levels):
            levels[index], mask = level | mask, level & mask
    return levels[-1]


@functools.lru_cache(64)
def assign_slices(slice_count: int, node_ids: frozenset[str], available_ids: frozenset[str]) -> Mapping[str, int]:
    """Give each slice to COPY_COUNT of the available nodes, or to all of them. A node without a slice is omitted.

    Copies are dealt to the roster's nodes in turn. That of an unavailable node goes to the node with the fewest
    slices, and no other copy moves.
    """
    order = sorted(node_ids)
    masks = dict.fromkeys(sorted(available_ids & node_ids), 0)
    for copy_index in range(slice_count * COPY_COUNT if order else 0):
        if (node_id := order[copy_index % len(order)]) in masks:
            masks[node_id] |= 1 << copy_index // COPY_COUNT
    for index in range(slice_count):
        candidates = rank_candidates((key for key, mask in masks.items() if not mask >> index & 1), str(index))
        missing_count = max(0, COPY_COUNT - (len(masks) - len(candidates)))
        for node_id in sorted(candidates, key=lambda key: masks[key].bit_count())[:missing_count]:
            masks[node_id] |= 1 << index
    return {node_id: mask for node_id, mask in masks.items() if mask}
