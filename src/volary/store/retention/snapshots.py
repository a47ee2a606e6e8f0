"""This replica's snapshots. Applying deltas is bit-exact, so every replica produces the same chunks."""

import asyncio
import contextlib
import dataclasses
import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Mapping
from pathlib import Path

import numpy as np

from volary.client.responses import decode_json
from volary.codec.layout import FloatArray, Layout
from volary.codec.snapshot import describe_snapshot, split_chunks
from volary.codec.sparse import apply_delta
from volary.concurrency import map_concurrently
from volary.files import TEMPORARY_SUFFIX, create_directory, read_file_if_readable, write_file_atomically
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import CHUNK_VALUE_COUNT, Manifest, Snapshot
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.store.blobs.directory import Blob
from volary.store.chain.index import ChainIndex
from volary.store.peers.calls import Peers
from volary.store.peers.limits import MESSAGE_LIMITS
from volary.store.peers.replication import BlobMissingError, ReplicatedBlobs
from volary.store.retention.plan import RetentionPlan

_DELTAS_PER_BATCH = 64
_CHUNK_CONCURRENCY = 2
"""Low, so that a snapshot does not delay the fsyncs of submits."""


logger = logging.getLogger(__name__)


def _parse_version(path: Path) -> int:
    """Return -1 if the name of `path` does not start with a version."""
    prefix = path.name.partition(".")[0]
    return int(prefix) if prefix.isdecimal() else -1


def has_description_hash(path: Path, data: bytes) -> bool:
    return path.suffix == f".{compute_hash(data)}"


def is_description_intact(path: Path) -> bool:
    return has_description_hash(path, read_file_if_readable(path) or b"")


class Snapshots:
    """A snapshot's file is named `<version>.<manifest hash>.<hash of the file>`, so damage and forks are detected."""

    def __init__(
        self,
        directory: Path,
        layout: Layout,
        chain: ChainIndex,
        blobs: ReplicatedBlobs,
        peers: Peers,
        is_refuted: Callable[[Snapshot], Awaitable[bool]],
    ) -> None:
        """`is_refuted` asks the other replicas about a peer's description, which no hash in the chain covers."""
        self._is_refuted = is_refuted
        self._directory = directory
        self._layout = layout
        self._chain = chain
        self._blobs = blobs
        self._peers = peers
        self._verified_versions: set[int] = set()
        self._confirmed_snapshots: set[Snapshot] = set()
        self.by_version: dict[int, Snapshot] = {}
        self._unreadable_descriptions: dict[Path, set[str]] = {}
        """The chunks that each may name: all that existed when it was to be loaded."""

    def load_snapshots(self) -> None:
        """Read the directory once the chain is indexed."""
        create_directory(self._directory)
        chunk_names = self._blobs.directory.list_file_names(BlobKind.CHUNK)
        contents = {path: read_file_if_readable(path) for path in self._directory.iterdir()}
        self.by_version, self._unreadable_descriptions = {}, {}
        for path, data in contents.items():
            if data is None:
                logger.warning("a file is unreadable", extra={"path": path})
                self._unreadable_descriptions[path] = chunk_names
            else:
                self._load_description(path, data)

    def _load_description(self, path: Path, data: bytes) -> None:
        """Delete `path` if its content `data` is corrupt or belongs to another chain."""
        with contextlib.suppress(IntegrityError):
            snapshot = decode_object(data, Snapshot)
            if path == self._get_path(snapshot) and path.suffix != TEMPORARY_SUFFIX:
                self.by_version[snapshot.version] = snapshot
                return
        path.unlink(missing_ok=True)

    async def retry_unreadable_descriptions(self) -> None:
        """Load those that are readable again, and replace those of which a peer has a copy."""
        for path in list(self._unreadable_descriptions):
            data = await asyncio.to_thread(read_file_if_readable, path)
            await self._chain.catch_up()
            if path not in self._unreadable_descriptions:
                continue
            if data is not None or not path.exists():
                if data is not None:
                    self._load_description(path, data)
                del self._unreadable_descriptions[path]
            elif (snapshot := await self.find_snapshot(_parse_version(path))) and path == self._get_path(snapshot):
                await self._add_snapshot(snapshot)

    def delete_expired_descriptions(self, plan: RetentionPlan) -> None:
        """Delete the unreadable ones outside `plan`. Call only if this replica can rebuild every retained version."""
        plan = dataclasses.replace(plan, min_version=0)
        for path in list(self._unreadable_descriptions):
            if not plan.is_retained(_parse_version(path)):
                path.unlink(missing_ok=True)
                del self._unreadable_descriptions[path]

    def _get_path(self, snapshot: Snapshot) -> Path:
        manifest_hash = self._chain.get_hash(snapshot.version)
        return self._directory / f"{snapshot.version}.{manifest_hash}.{compute_hash(encode_object(snapshot))}"

    async def store_model(self, version: int, model: FloatArray) -> None:
        snapshot = await asyncio.to_thread(describe_snapshot, version, model)
        chunks = zip(snapshot.chunk_hashes, split_chunks(model), strict=True)
        blobs = [Blob(BlobKind.CHUNK, name, data) for name, data in chunks]
        await map_concurrently(self._blobs.store_locally, blobs, _CHUNK_CONCURRENCY)
        await self._add_snapshot(snapshot)

    async def _add_snapshot(self, snapshot: Snapshot) -> None:
        await asyncio.to_thread(write_file_atomically, self._get_path(snapshot), encode_object(snapshot))
        self.by_version[snapshot.version] = snapshot
        self._unreadable_descriptions.pop(self._get_path(snapshot), None)

    async def delete_snapshots(self, versions: Iterable[int]) -> None:
        snapshots = [self.by_version.pop(version) for version in versions]
        for snapshot in snapshots:
            self._verified_versions.discard(snapshot.version)
            self._get_path(snapshot).unlink(missing_ok=True)
        await self.delete_unused_chunks({name for snapshot in snapshots for name in snapshot.chunk_hashes})

    async def delete_unused_chunks(self, names: set[str]) -> None:
        unused_names = names.difference(*(snapshot.chunk_hashes for snapshot in self.by_version.values()))
        unused_names.difference_update(*self._unreadable_descriptions.values())
        await self._blobs.delete_locally(BlobKind.CHUNK, unused_names)

    async def list_intact_versions(self) -> set[int]:
        """Return the versions whose description is intact and whose chunks are all on the disk."""
        if not (snapshots := list(self.by_version.values())):
            return set()  # The directory may not exist before `load_snapshots`.
        paths = await asyncio.to_thread(lambda: set(filter(is_description_intact, self._directory.iterdir())))
        chunks = await self._blobs.list_local_names(BlobKind.CHUNK)
        return {
            snapshot.version
            for snapshot in snapshots
            if chunks.issuperset(snapshot.chunk_hashes) and self._get_path(snapshot) in paths
        }

    async def has_unreadable_files(self) -> bool:
        if self._unreadable_descriptions or self._blobs.directory.has_unreadable_files(BlobKind.CHUNK):
            return True
        paths = list(map(self._get_path, self.by_version.values()))
        return await asyncio.to_thread(
            lambda: any(read_file_if_readable(path) is None and path.exists() for path in paths)
        )

    async def find_replicated_version(self, max_version: int) -> int:
        """Return the newest version up to `max_version` whose snapshot is intact here and on a majority, or 0."""
        for version in sorted((version for version in self.by_version if 0 < version <= max_version), reverse=True):
            if await self._is_on_majority(version) and await self.verify_chunks(version):
                return version
        return 0

    async def _is_on_majority(self, version: int) -> bool:
        peers = self._peers.list_reachable_peers()
        holder_count = 1 + sum(await map_concurrently(lambda peer: self._is_on_peer(peer, version), peers))
        return 2 * holder_count > 1 + len(self._peers.list_peers())

    async def _is_on_peer(self, peer: str, version: int) -> bool:
        """A peer that can rebuild all that it retains has a replacement, which its settings may put elsewhere."""
        health = self._peers.get_health(peer)
        if health.state == "ready" and health.inventory is not None and (health.head_version or 0) >= version:
            return True
        with contextlib.suppress(UnavailableError):
            path = f"{self._get_peer_path(version)}?is_intact=true"
            return await self._peers.fetch_resource(peer, path, MESSAGE_LIMITS) is not None
        return False

    async def can_rely_on_peers(self, version: int, has_local_copy: bool) -> bool:
        """Return whether the peers can rebuild `version` without this replica: a majority if it has a copy to give up,
        and otherwise any. A peer's health may be stale, so each must confirm its copy (`Archive.can_confirm_copy`)."""
        path = f"/v1/peer/copies/{self._chain.get_hash(version)}/{version}"

        async def can_rebuild(peer: str) -> bool:
            if self._peers.get_health(peer).state == "ready":
                with contextlib.suppress(UnavailableError):
                    return await self._peers.fetch_resource(peer, path, MESSAGE_LIMITS) is not None
            return False

        holder_count = sum(await map_concurrently(can_rebuild, self._peers.list_reachable_peers()))
        return 2 * holder_count > 1 + len(self._peers.list_peers()) if has_local_copy else holder_count > 0

    async def verify_chunks(self, version: int) -> bool:
        if version not in self.by_version:
            return False
        if version not in self._verified_versions:
            for name in self.by_version[version].chunk_hashes:
                if await self._blobs.read_locally(BlobKind.CHUNK, name) is None:
                    return False
            self._verified_versions.add(version)
        return not await self._blobs.select_missing(BlobKind.CHUNK, self.by_version[version].chunk_hashes)

    def _get_peer_path(self, version: int) -> str:
        return f"/v1/peer/snapshots/{self._chain.get_hash(version)}/{version}"

    def get_newest_version(self, max_version: int) -> int:
        return max((version for version in self.by_version if version <= max_version), default=0)

    async def find_snapshot(self, version: int) -> Snapshot | None:
        """Return the description of the snapshot at exactly `version`, from this replica or any other."""
        if version in self.by_version:
            return self.by_version[version]
        return await self._select_credible(await self._fetch_descriptions(version))

    async def find_peer_snapshot(self, max_version: int) -> Snapshot | None:
        """Return the newest intact snapshot up to `max_version` at any peer, whatever that peer's settings."""
        return await self._select_credible(await self._fetch_descriptions(max_version, is_newest=True))

    async def _select_credible(self, snapshots: list[Snapshot]) -> Snapshot | None:
        """Return the newest one that no other replica refutes."""
        for snapshot in sorted(set(snapshots), key=lambda snapshot: -snapshot.version):
            if snapshot == self.by_version.get(snapshot.version) or not await self._is_refuted(snapshot):
                return snapshot
        return None

    def _has_valid_shape(self, snapshot: Snapshot, versions: range) -> bool:
        has_all_chunks = len(snapshot.chunk_hashes) == -(-self._layout.size // CHUNK_VALUE_COUNT)
        return has_all_chunks and snapshot.version in versions and self._chain.get_hash(snapshot.version) is not None

    async def _fetch_descriptions(self, version: int, is_newest: bool = False) -> list[Snapshot]:
        """Return each peer's snapshot at `version`, or with `is_newest` its newest intact one up to `version`."""
        path = self._get_peer_path(version) + ("?is_newest=true" if is_newest else "")
        versions = range(0 if is_newest else version, version + 1)

        async def fetch_description(peer: str) -> Snapshot | None:
            with contextlib.suppress(UnavailableError, IntegrityError):
                if body := await self._peers.fetch_resource(peer, path, MESSAGE_LIMITS):
                    return decode_json(body, Snapshot)
            return None

        snapshots = filter(None, await map_concurrently(fetch_description, self._peers.list_reachable_peers()))
        return [snapshot for snapshot in snapshots if self._has_valid_shape(snapshot, versions)]

    async def replace_outvoted_snapshots(self) -> None:
        """Each snapshot derives from the previous one, so a wrong one would make all later ones wrong."""
        self._confirmed_snapshots.intersection_update(self.by_version.values())
        for own in sorted(set(self.by_version.values()) - self._confirmed_snapshots, key=lambda item: -item.version):
            votes = Counter([own, *await self._fetch_descriptions(own.version)])
            [(snapshot, vote_count)] = votes.most_common(1)
            if 2 * vote_count <= 1 + len(self._peers.list_peers()):
                continue
            if snapshot != own:
                logger.error("replacing a snapshot that differs from the majority's", extra={"version": own.version})
                await self.delete_snapshots([own.version])
                await self.copy_snapshot(snapshot)
            self._confirmed_snapshots.add(snapshot)

    async def copy_snapshot(self, snapshot: Snapshot) -> None:
        await self._blobs.repair_blobs(BlobKind.CHUNK, snapshot.chunk_hashes)
        await self._add_snapshot(snapshot)

    def has_space_for_snapshot(self) -> bool:
        return self._blobs.directory.has_space_for(4 * self._layout.size)

    async def create_snapshot(self, version: int, plan: RetentionPlan) -> None:
        """Build it from the previous one. Copy a peer's instead if that takes more than one interval of deltas."""
        if version not in self.by_version and not self.has_space_for_snapshot():
            raise RefusalError(Reason.DISK_FULL, f"the snapshot of version {version} does not fit on the disk")
        base = await self.find_intact_snapshot(version - 1)
        with contextlib.suppress(UnavailableError):
            if version - base.version <= plan.config.snapshot_interval:
                return await self.store_model(version, await self.build_model(base, version, plan.rollbacks))
        if snapshot := await self.find_snapshot(version):
            with contextlib.suppress(BlobMissingError):
                return await self.copy_snapshot(snapshot)
        if (snapshot := await self.find_peer_snapshot(version)) and snapshot.version > base.version:
            base = snapshot
        return await self.store_model(version, await self.build_model(base, version, plan.rollbacks))

    async def find_intact_snapshot(self, max_version: int) -> Snapshot:
        versions = await self.list_intact_versions() & self.by_version.keys()
        if (
            version := max((version for version in versions if version <= max_version), default=0)
        ) not in self.by_version:
            raise UnavailableError("the snapshot of version 0 is not stored yet")
        return self.by_version[version]

    async def build_model(self, base: Snapshot, version: int, rollbacks: Mapping[int, int]) -> FloatArray:
        """Return the parameters of `version`. They derive from `base` unless a rollback lies in between."""
        start_version = max([base.version, *(other for other in rollbacks if other <= version)])
        if start_version > base.version:
            model = await self._restore_model(start_version, rollbacks)
        else:
            model = np.empty(self._layout.size, np.float32)
            # The chunks of a peer's snapshot would take the space of the snapshot that is built from them.
            read_blob = self._blobs.read_blob if base.version in self.by_version else self._blobs.read_without_storing
            for index, name in enumerate(base.chunk_hashes):
                chunk = np.frombuffer(await read_blob(BlobKind.CHUNK, name), "<f4")
                model[index * CHUNK_VALUE_COUNT :][: len(chunk)] = chunk
        for first in range(start_version + 1, version + 1, _DELTAS_PER_BATCH):
            for name in self._chain.list_delta_hashes(first, min(version, first + _DELTAS_PER_BATCH - 1)):
                delta = await self._blobs.read_blob(BlobKind.DELTA, name)
                await asyncio.to_thread(apply_delta, self._layout, model, delta)
        return model

    async def _restore_model(self, version: int, rollbacks: Mapping[int, int]) -> FloatArray:
        restored_version = rollbacks[version]
        model = await self.build_model(await self.find_intact_snapshot(restored_version), restored_version, rollbacks)
        rollback = decode_object(self._chain.get_manifests(version, version)[0], Manifest).rollback
        snapshot = await asyncio.to_thread(describe_snapshot, version, model)
        if rollback is None or rollback.model_hash != snapshot.model_hash:
            raise UnavailableError(f"the seal of version {version} lacks the model_hash of version {restored_version}")
        return model
