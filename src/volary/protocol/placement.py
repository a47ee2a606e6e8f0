"""Which storage nodes hold and compute each slice. A set of slices is a bit mask.

Placement only balances the load. Nothing is safe because of it, so nodes may disagree about who is available.
"""

import functools
from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from volary.protocol.chain import rank_candidates
from volary.protocol.roster import Member

COPY_COUNT = 3
"""Of each slice of an acknowledged update. A roster with fewer storage nodes uses none."""
AGREEMENT_COUNT = 2
"""Nodes that must compute the same output for a slice."""


def remove_fingerprints(nodes: Mapping[str, Member], denied_fingerprints: Collection[str]) -> dict[str, Member]:
    """Return `nodes` without those certificates. A node that has no other is omitted."""
    return {
        node_id: replace(node, fingerprints=fingerprints)
        for node_id, node in nodes.items()
        if (fingerprints := tuple(item for item in node.fingerprints if item not in denied_fingerprints))
    }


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
def assign_slices(
    slice_count: int, node_ids: frozenset[str], available_ids: frozenset[str], min_copy_count: int = COPY_COUNT
) -> Mapping[str, int]:
    """Give each slice to `min_copy_count` or more of the available nodes, or to all. A node without one is omitted.

    The result for a lower `min_copy_count` is a subset: the usual copies, and the replacements that are most urgent.

    A copy of an unavailable node goes to another, and no other copy moves. Each goes to the node with the fewest
    slices. Of those, it prefers one that shares the fewest with the slice's other holders, so that two failures leave
    few slices with one copy, and the copies for a repair come from many nodes.
    """
    masks = dict.fromkeys(sorted(node_ids), 0)
    _add_copies(slice_count, masks, COPY_COUNT)
    masks = {node_id: mask for node_id, mask in masks.items() if node_id in available_ids}
    for copy_count in range(1, min_copy_count + 1):
        _add_copies(slice_count, masks, copy_count)
    return {node_id: mask for node_id, mask in masks.items() if mask}


@functools.lru_cache(256)
def assign_local_replacements(
    slice_count: int, node_ids: frozenset[str], available_ids: frozenset[str], local_id: str
) -> Mapping[str, int]:
    """Like `assign_slices`, but a missing third copy goes to `local_id` unless that holds the slice already.

    The node that has received an upload stores those copies without using any link. No step computes on them.
    """
    complete_masks = assign_slices(slice_count, node_ids, available_ids)
    if local_id not in available_ids:
        return complete_masks
    masks = dict(assign_slices(slice_count, node_ids, available_ids, AGREEMENT_COUNT))
    scarce_mask = create_mask(range(slice_count)) & ~select_covered(masks.values(), COPY_COUNT)
    remote_mask = scarce_mask & masks.get(local_id, 0)
    masks[local_id] = masks.get(local_id, 0) | scarce_mask
    masks |= {node_id: masks.get(node_id, 0) | mask & remote_mask for node_id, mask in complete_masks.items()}
    return {node_id: mask for node_id, mask in masks.items() if mask}


def _add_copies(slice_count: int, masks: dict[str, int], copy_count: int) -> None:
    def get_cost(node_id: str) -> tuple[int, int]:
        return masks[node_id].bit_count(), sum((masks[node_id] & mask).bit_count() ** 2 for mask in holder_masks)

    for index in range(slice_count):
        while len(holder_masks := [mask for mask in masks.values() if mask >> index & 1]) < min(copy_count, len(masks)):
            candidates = rank_candidates((key for key, mask in masks.items() if not mask >> index & 1), str(index))
            masks[min(candidates, key=get_cost)] |= 1 << index
