"""Finds the updates that a replica must fetch from its peers, although storage nodes report them.

Invariant: a replica does without a copy only if COPY_COUNT nodes have reported each slice, or no reachable peer has
one. An update that was uploaded to the replicas may be on the nodes in part, or only by one node's false report.
"""

from collections.abc import Collection

from volary.protocol.placement import COPY_COUNT
from volary.store.peers.replication import ReplicatedBlobs


class ScarceUpdates:
    def __init__(self, blobs: ReplicatedBlobs) -> None:
        self._blobs = blobs
        self._absent_ids: set[str] = set()
        """Every peer has answered that it lacks them."""

    async def select_held_by_peers(self, update_ids: Collection[str]) -> set[str]:
        """`update_ids` are those that this replica would leave to the nodes."""
        scarce_ids = self._blobs.storage.holdings.find_scarce_slices(update_ids, COPY_COUNT).keys()
        self._absent_ids &= scarce_ids
        if not (names := list(scarce_ids - self._absent_ids)):
            return set()
        results = [result for result in await self._blobs.search_peers(names) if result.is_supported]
        if len(results) + 1 >= self._blobs.count_replicas():
            self._absent_ids.update(set(names).intersection(*(result.absent_ids for result in results)))
        return {name for name in names if any(result.is_held(name) for result in results)}
