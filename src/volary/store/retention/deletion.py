"""Deletes the snapshots, chunks and deltas that no retained version needs.

Invariant: whatever leads up to a retained range is kept until the snapshot that replaces it is intact on this replica,
and a majority can do without it. A snapshot inside a range is kept until this replica has read what replaces it.
Neither depends on the settings under which the files were written. A replica without space for the replacement may rely
on its peers' copies instead. It confirms no copy of its own from before it asks them until it has deleted, so the last
of several such replicas to ask counts none of the others.
"""

import asyncio
import contextlib
import dataclasses
import itertools

from volary.protocol.blobs import BlobKind
from volary.protocol.durability import VersionRange
from volary.protocol.encoding import compute_hash
from volary.store.chain.index import ChainIndex
from volary.store.peers.replication import ReplicatedBlobs
from volary.store.retention.local_versions import LocalVersions
from volary.store.retention.plan import RetentionPlan
from volary.store.retention.snapshots import Snapshots

_VERSIONS_PER_BATCH = 512


@dataclasses.dataclass(frozen=True)
class SpaceShortage:
    """The state of a replica that must free space without waiting for a commit or for a new snapshot."""

    local: LocalVersions
    is_sealed: bool
    """At the revision of the plan."""


class ArchiveCollector:
    def __init__(self, chain: ChainIndex, blobs: ReplicatedBlobs, snapshots: Snapshots) -> None:
        self._chain = chain
        self._blobs = blobs
        self._snapshots = snapshots
        self._unreferenced_deltas: dict[tuple[str, int], int] = {}
        """(name, modification time) to the head version at which it was first seen unreferenced."""
        self._lock = asyncio.Lock()
        """A pass selects its files before it asks the peers, so a concurrent one would delete them first."""
        self.is_relying_on_peers = False

    async def delete_expired(self, plan: RetentionPlan, local_deltas: set[str], shortage: SpaceShortage | None) -> None:
        """`local_deltas` was listed before the ledger was read for `plan`."""
        async with self._lock:
            self.is_relying_on_peers = shortage is not None
            try:
                await self._delete_files(plan, local_deltas, shortage)
            finally:
                self.is_relying_on_peers = False

    async def _delete_files(self, plan: RetentionPlan, local_deltas: set[str], shortage: SpaceShortage | None) -> None:
        snapshots = self._snapshots
        planned_versions = set(plan.list_snapshot_versions())
        # `min_version` is an estimate, so it never causes a deletion.
        plan = dataclasses.replace(plan, min_version=0)
        ranges = plan.list_version_ranges()
        kept_versions = planned_versions | {first for first, _ in ranges}
        unplanned_versions = snapshots.by_version.keys() - kept_versions
        inner_versions = {version for version in unplanned_versions if plan.is_retained(version)}
        expired_versions = unplanned_versions - inner_versions
        expired_deltas = local_deltas - self._chain.collect_delta_hashes(plan.list_delta_ranges())
        unreplaced_ranges = await self._list_unreplaced_ranges(plan, expired_versions, expired_deltas, shortage)
        for base_version, version in unreplaced_ranges:
            expired_versions = {other for other in expired_versions if not base_version <= other <= version}
            expired_deltas -= self._collect_local_deltas(base_version + 1, version, local_deltas)
        await snapshots.delete_snapshots(expired_versions)
        expired_deltas -= self._chain.collect_delta_hashes([plan.get_parent_range()])
        await self._delete_deltas(
            expired_deltas, plan.head_version, self._select_obsolete(expired_deltas, plan, shortage)
        )
        # A full replica creates no periodic snapshot, so it cannot wait for the planned ones.
        base_versions = planned_versions if shortage is None else {0, *(planned_versions & snapshots.by_version.keys())}
        for version in sorted(inner_versions, reverse=True):
            if await self._is_redundant(version, base_versions, plan):
                await snapshots.delete_snapshots([version])
        # Until then, a chunk that no snapshot names may belong to a copy in progress or to a damaged description.
        # A full replica keeps such chunks only if a range may have no other source.
        if snapshots.by_version.keys() >= planned_versions or (
            shortage is not None and all(shortage.local.can_rebuild(version) for _, version in unreplaced_ranges)
        ):
            await snapshots.delete_unused_chunks(await self._blobs.list_file_names(BlobKind.CHUNK))

    async def _list_unreplaced_ranges(
        self, plan: RetentionPlan, expired_versions: set[int], expired_deltas: set[str], shortage: SpaceShortage | None
    ) -> list[VersionRange]:
        """Return the versions from the newest replicated snapshot to the start of each retained range, and likewise for
        the version that a rollback among them restores."""
        intact_versions, versions = await self._snapshots.list_intact_versions(), set()
        for (previous, _), (first, _) in itertools.pairwise(plan.list_version_ranges()):
            has_expired_snapshot = any(previous < version < first for version in expired_versions)
            has_expired_delta = not expired_deltas.isdisjoint(self._chain.list_delta_hashes(first, first))
            if first not in intact_versions or has_expired_snapshot or has_expired_delta:
                versions.add(first)
        ranges = []
        while versions:
            versions.remove(version := max(versions))
            if (
                shortage is not None
                and version not in intact_versions
                and await self._snapshots.can_rely_on_peers(version, shortage.local.can_rebuild(version))
            ):
                continue
            ranges.append((base_version := await self._snapshots.find_replicated_version(version), version))
            if (rollback_version := plan.get_rollback_version(version)) > base_version:
                versions.add(plan.rollbacks[rollback_version])
        return ranges

    def _collect_local_deltas(self, first: int, last: int, local_deltas: set[str]) -> set[str]:
        """The range may span most of the chain. No delta before a whole batch of missing ones leads up to `last`."""
        names: set[str] = set()
        for end in range(last, first - 1, -_VERSIONS_PER_BATCH):
            batch = self._chain.list_delta_hashes(max(first, end + 1 - _VERSIONS_PER_BATCH), end)
            if local_deltas.isdisjoint(batch):
                break
            names.update(batch)
        return names

    async def _is_redundant(self, version: int, planned_versions: set[int], plan: RetentionPlan) -> bool:
        """Return whether a planned snapshot and the deltas after it, all retained and readable, give `version`."""
        base_version = max(other for other in planned_versions if other < version)
        if base_version < plan.get_rollback_version(version) or not plan.is_range_retained(base_version, version):
            return False
        if not await self._snapshots.verify_chunks(base_version):
            return False
        for name in self._chain.list_delta_hashes(base_version + 1, version):
            if await self._blobs.read_locally(BlobKind.DELTA, name) is None:
                return False
        return True

    def _select_obsolete(self, names: set[str], plan: RetentionPlan, shortage: SpaceShortage | None) -> set[str]:
        """Return the unreferenced deltas that need not wait for further commits, which a full store cannot make."""
        if shortage is None:
            return set()
        if not shortage.is_sealed:
            return names
        # The step in progress may have stored its delta. Only an empty one is likely to equal an expired version's.
        return (names & self._collect_local_deltas(1, plan.oldest_version, names)) - {compute_hash(b"")}

    async def _delete_deltas(self, unreferenced_names: set[str], head_version: int, obsolete_names: set[str]) -> None:
        """A delta is stored before its commit, which may land late. One that is still unreferenced after the next
        version can no longer be committed, unless it was stored again, which changes its modification time."""
        first_seen: dict[tuple[str, int], int] = {}
        for name in unreferenced_names:
            with contextlib.suppress(FileNotFoundError):
                key = (name, (self._blobs.directory.root / BlobKind.DELTA / name).stat().st_mtime_ns)
                first_seen[key] = self._unreferenced_deltas.get(key, head_version)
        expired_names = [name for (name, _), version in first_seen.items() if head_version > version + 1]
        expired_names += [name for name, _ in first_seen.keys() & self._unreferenced_deltas if name in obsolete_names]
        self._unreferenced_deltas = first_seen
        await self._blobs.delete_locally(BlobKind.DELTA, expired_names)
