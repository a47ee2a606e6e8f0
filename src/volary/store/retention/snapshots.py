"""This replica's snapshots. Applying deltas is bit-exact, so every replica produces the same chunks."""

import asyncio
import contextlib
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np

from volary.codec.layout import FloatArray, Layout
from volary.codec.snapshot import describe_snapshot, split_chunks
from volary.codec.sparse import apply_delta
from volary.concurrency import map_concurrently
from volary.files import TEMPORARY_SUFFIX, create_directory, write_file_atomically
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import CHUNK_VALUE_COUNT, Snapshot
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.store.blobs.directory import Blob
from volary.store.blobs.replication import ReplicatedBlobs
from volary.store.chain.index import ChainIndex
from volary.store.peers import Peers

_CHUNK_CONCURRENCY = 2
"""Low, so that a snapshot does not delay the fsyncs of submits."""


class Snapshots:
    """A snapshot's file is named `<version>.<manifest hash>.<hash of the file>`, so damage and forks are detected."""

    def __init__(
        self, directory: Path, layout: Layout, chain: ChainIndex, blobs: ReplicatedBlobs, peers: Peers
    ) -> None:
        self._directory = directory
        self._layout = layout
        self._chain = chain
        self._blobs = blobs
        self._peers = peers
        self.by_version: dict[int, Snapshot] = {}

    def load_snapshots(self) -> None:
        """Read the directory once the chain is indexed."""
        create_directory(self._directory)
        self.by_version = {}
        for path in self._directory.iterdir():
            with contextlib.suppress(IntegrityError):
                snapshot = decode_object(path.read_bytes(), Snapshot)
                if path == self._get_path(snapshot) and path.suffix != TEMPORARY_SUFFIX:
                    self.by_version[snapshot.version] = snapshot
                    continue
            path.unlink()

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

    def delete_snapshots(self, versions: Sequence[int]) -> None:
        for version in versions:
            self._get_path(self.by_version.pop(version)).unlink(missing_ok=True)

    def get_newest_version(self, max_version: int) -> int:
        return max((version for version in self.by_version if version <= max_version), default=0)

    async def find_snapshot(self, version: int) -> Snapshot | None:
        """Return the description of the snapshot at exactly `version`, from this replica or any other."""
        if version in self.by_version:
            return self.by_version[version]
        body = await self._peers.fetch_from_any(f"/v1/peer/snapshots/{self._chain.get_hash(version)}/{version}")
        return msgspec.json.decode(body, type=Snapshot) if body else None

    async def create_snapshot(self, version: int, max_delta_count: int) -> None:
        """Build it from the previous one. Copy a peer's instead if that takes more than `max_delta_count` deltas."""
        base = self.by_version[self.get_newest_version(version)]
        with contextlib.suppress(UnavailableError):
            if version - base.version <= max_delta_count:
                return await self._materialize(base, version)
        snapshot = await self.find_snapshot(version)
        if snapshot is None:
            return await self._materialize(base, version)
        await self._blobs.repair_blobs(BlobKind.CHUNK, snapshot.chunk_hashes)
        return await self._add_snapshot(snapshot)

    async def _materialize(self, base: Snapshot, version: int) -> None:
        delta_hashes = self._chain.list_delta_hashes(base.version + 1, version)
        await self._blobs.repair_blobs(BlobKind.DELTA, delta_hashes)
        model = np.empty(self._layout.size, np.float32)
        for index, name in enumerate(base.chunk_hashes):
            chunk = np.frombuffer(await self._blobs.read_blob(BlobKind.CHUNK, name), "<f4")
            model[index * CHUNK_VALUE_COUNT :][: len(chunk)] = chunk
        for name in delta_hashes:
            await asyncio.to_thread(apply_delta, self._layout, model, await self._blobs.read_blob(BlobKind.DELTA, name))
        await self.store_model(version, model)
