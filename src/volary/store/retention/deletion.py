"""Deletes the snapshots, chunks and deltas that the retention plan no longer lists.

Invariant: whatever leads up to a retained version is kept until the snapshot that replaces it is intact on this replica
and on a majority.
"""

import contextlib
import itertools

from volary.protocol.blobs import BlobKind
from volary.protocol.durability import VersionRange
from volary.store.blobs.replication import ReplicatedBlobs
from volary.store.chain.index import ChainIndex
from volary.store.retention.plan import RetentionPlan
from volary.store.retention.snapshots import Snapshots


class ArchiveCollector:
    def __init__(self, chain: ChainIndex, blobs: ReplicatedBlobs, snapshots: Snapshots) -> None:
        self._chain = chain
        self._blobs = blobs
        self._snapshots = snapshots
        self._unreferenced_deltas: dict[tuple[str, int], int] = {}
        """(name, modification time) to the head version at which it was first seen unreferenced."""

    async def delete_expired(self, plan: RetentionPlan, local_deltas: set[str]) -> None:
        """`local_deltas` was listed before the ledger was read for `plan`."""
        snapshots = self._snapshots
        expired_versions = snapshots.by_version.keys() - plan.list_snapshot_versions()
        expired_deltas = local_deltas - self._chain.collect_delta_hashes(plan.list_delta_ranges())
        for first, last in await self._list_unreplaced_ranges(plan, expired_versions, expired_deltas):
            if any(first < version <= last for version in plan.rollbacks):
                # The range depends on a restored version, which may be anywhere before it.
                return
            expired_versions = {version for version in expired_versions if not first <= version <= last}
            expired_deltas -= self._chain.collect_delta_hashes([(max(first, last - len(local_deltas)) + 1, last)])
        await snapshots.delete_snapshots(expired_versions)
        expired_deltas -= self._chain.collect_delta_hashes([plan.get_parent_range()])
        await self._delete_deltas(expired_deltas, plan.head_version)
        # Until then, a chunk that no snapshot names may belong to a copy in progress or to a damaged description.
        if snapshots.by_version.keys() >= set(plan.list_snapshot_versions()):
            await snapshots.delete_unused_chunks(await self._blobs.list_local_names(BlobKind.CHUNK))

    async def _list_unreplaced_ranges(
        self, plan: RetentionPlan, expired_versions: set[int], expired_deltas: set[str]
    ) -> list[VersionRange]:
        """Return the versions from the newest replicated snapshot to the start of each retained range."""
        ranges = []
        for (previous, _), (first, _) in itertools.pairwise(plan.list_version_ranges()):
            has_expired_snapshot = any(previous < version < first for version in expired_versions)
            if has_expired_snapshot or expired_deltas.intersection(self._chain.list_delta_hashes(first, first)):
                ranges.append((await self._snapshots.find_replicated_version(first), first))
        return ranges

    async def _delete_deltas(self, unreferenced_names: set[str], head_version: int) -> None:
        """A delta is stored before its commit, which may land late. One that is still unreferenced after the next
        version can no longer be committed, unless it was stored again, which changes its modification time."""
        first_seen: dict[tuple[str, int], int] = {}
        for name in unreferenced_names:
            with contextlib.suppress(FileNotFoundError):
                key = (name, (self._blobs.directory.root / BlobKind.DELTA / name).stat().st_mtime_ns)
                first_seen[key] = self._unreferenced_deltas.get(key, head_version)
        self._unreferenced_deltas = first_seen
        expired_names = [name for (name, _), version in first_seen.items() if head_version > version + 1]
        await self._blobs.delete_locally(BlobKind.DELTA, expired_names)
