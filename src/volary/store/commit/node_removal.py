"""Decides whether storage nodes may leave the roster.

Invariant: a removal is accepted only on evidence that it takes no last copy of a pending update. A node that does not
answer, cannot read all of its records or has a failing disk may hold any slice. One node's report is no such evidence.
"""

from collections.abc import Sequence, Set

from volary.concurrency import map_concurrently
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.messages import ReplicaHealth
from volary.protocol.placement import COPY_COUNT
from volary.store.blobs.directory import Blob
from volary.store.peers.replication import BlobDestroyedError, ReplicatedBlobs


async def check_node_removal(
    blobs: ReplicatedBlobs, removed_ids: Set[str], update_ids: Sequence[str], replicas: Sequence[ReplicaHealth]
) -> None:
    """Raise UnavailableError unless each of `update_ids` that needs `removed_ids` can be copied to the replicas.

    Raise RefusalError for COPY_COUNT running nodes, which may hold every copy of an update that arrives afterwards.
    """
    storage = blobs.storage
    running_ids = [node_id for node_id in removed_ids - storage.denied_ids if not _is_stopped(node_id, replicas)]
    if len(running_ids) >= COPY_COUNT:
        message = f"the change revokes {len(running_ids)} running storage nodes; revoke at most two at a time"
        raise RefusalError(Reason.ROSTER_INVALID, message)
    await storage.inventories.refresh()
    dependent_ids = storage.select_dependent_updates(removed_ids, update_ids)
    errors = await blobs.fetch_missing(BlobKind.UPDATE, dependent_ids)
    if lost_count := sum(not isinstance(error, BlobDestroyedError) for error in errors.values()):
        raise UnavailableError(
            f"only {', '.join(sorted(removed_ids))} may hold some slices of {lost_count} pending updates; start the "
            "storage nodes that are down, or give up those updates with `--allow-update-loss`"
        )

    async def replicate_update(update_id: str) -> None:
        envelope = await blobs.read_blob(BlobKind.UPDATE, update_id)
        await blobs.store_on_majority(Blob(BlobKind.UPDATE, update_id, memoryview(envelope)))

    # An update that no node has reported was uploaded to the replicas, and is on a majority.
    sliced_ids = (storage.holdings.change_times.keys() & dependent_ids) - errors.keys()
    await map_concurrently(replicate_update, sliced_ids)


def _is_stopped(node_id: str, replicas: Sequence[ReplicaHealth]) -> bool:
    """No quorum acknowledges a copy on a node that a majority of the replicas cannot reach."""
    return 2 * sum(node_id in health.unreachable_storage_ids for health in replicas) > len(replicas)
