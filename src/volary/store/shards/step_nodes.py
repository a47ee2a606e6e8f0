"""What the driver of a step knows of the storage nodes. It runs in another process than the replica. No I/O."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass

import msgspec

from volary.protocol.placement import COPY_COUNT, assign_slices
from volary.protocol.roster import Member


class NodeStates(msgspec.Struct, frozen=True, tag="states"):
    members: dict[str, Member]
    ready_ids: frozenset[str]


@dataclass
class StepNodes:
    slice_count: int
    states: NodeStates
    """The replica replaces it while the step runs."""
    stalled_ids: frozenset[str]
    held_mask_counts: dict[str, list[tuple[int, int]]]
    """By node: each mask, with the number of the step's updates of which it held exactly those slices at the start."""

    def assign_slices(self, excluded_ids: Collection[str], min_copy_count: int = COPY_COUNT) -> Mapping[str, int]:
        available_ids = self.states.ready_ids.difference(excluded_ids)
        return assign_slices(self.slice_count, frozenset(self.states.members), available_ids, min_copy_count)

    def get_usual_mask(self, node_id: str) -> int:
        """Return the slices of `node_id` while every node is available."""
        node_ids = frozenset(self.states.members)
        return assign_slices(self.slice_count, node_ids, node_ids).get(node_id, 0)

    def count_missing_updates(self, node_id: str, mask: int) -> int:
        """A node that was added during the step holds nothing."""
        if node_id not in self.held_mask_counts:
            return max(sum(count for _, count in counts) for counts in self.held_mask_counts.values())
        return sum(count for held_mask, count in self.held_mask_counts[node_id] if mask & ~held_mask)
