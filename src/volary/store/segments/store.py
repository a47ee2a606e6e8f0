"""Reads archived versions from this replica's segments, or from a peer's while it lacks them.

Invariant: every returned manifest and record is verified against the catalog. That an update has no archived outcome is
answered only from this replica's own index, since no hash proves it.
"""

import asyncio
import bisect
import contextlib
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import TypeAlias, TypeVar

from volary.concurrency import map_concurrently
from volary.identity.signatures import Verifier
from volary.protocol.encoding import Count, compute_hash, decode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.statements import CheckpointStatement
from volary.store.ledger.membership import Membership
from volary.store.peers.calls import Peers
from volary.store.peers.limits import DOCUMENT_LIMITS, MESSAGE_LIMITS
from volary.store.segments.catalog import Catalog, Segment, decode_catalog, derive_catalog, load_catalog, save_catalog
from volary.store.segments.directory import ArchiveDirectory
from volary.store.segments.encoding import (
    BLOCK_VERSION_COUNT,
    MANIFEST_PART,
    SegmentManifests,
    decode_manifests,
    decode_record,
    decompress_items,
    decompress_received_items,
)

T = TypeVar("T")
_Inspector: TypeAlias = Callable[[SegmentManifests, int], Awaitable[T | None]]
"""Receives a segment and the position of a version in it."""

CHECKPOINT_FILE_NAME = "checkpoint"
MAX_LOCATION_COUNT = 16
"""Per lookup at a peer. Only a record that many versions share has more, and any one of them serves."""
_CACHED_SEGMENT_COUNT = 8
_LISTING_TIMEOUT_SECONDS = 10.0


class SegmentStore:
    def __init__(
        self,
        data_directory: Path,
        directory: ArchiveDirectory,
        membership: Membership,
        peers: Peers,
        verifier: Verifier,
    ) -> None:
        self._catalog_path = data_directory / CHECKPOINT_FILE_NAME
        self._membership = membership
        self._peers = peers
        self._verifier = verifier
        self.directory = directory
        self.catalog = load_catalog(self._catalog_path)
        self._decoding_slots = asyncio.Semaphore(2)
        self._catalog_lock = asyncio.Lock()
        self._manifests: dict[Segment, SegmentManifests] = {}
        self._last_block: tuple[tuple[Segment, int], bytes, list[memoryview]] | None = None

    async def close(self) -> None:
        await self.directory.close()

    def is_certified(self, catalog: Catalog, epoch: int) -> bool:
        """Return whether a quorum of the current roster has signed `catalog` in `epoch`."""
        with contextlib.suppress(IntegrityError):
            if catalog.certificate and catalog.segments:
                quorum = self._membership.quorum
                statement = self._verifier.verify_quorum(catalog.certificate, CheckpointStatement, quorum)
                return statement == catalog.create_statement(epoch)
        return False

    async def adopt_catalog(self, catalog: Catalog) -> None:
        """Save `catalog` unless the current one is longer."""
        async with self._catalog_lock:
            if catalog.last_version >= self.catalog.last_version:
                await asyncio.to_thread(save_catalog, self._catalog_path, catalog)
                self.catalog = catalog

    async def fetch_catalog(self, epoch: int, head_version: int) -> None:
        """Adopt the newest checkpoint below `head_version` that a peer has."""

        async def fetch_from_peer(peer: str) -> None:
            with contextlib.suppress(UnavailableError, IntegrityError):
                path = f"/v1/peer/checkpoint/{self.catalog.last_version + 1}"
                body = await self._peers.fetch_resource(peer, path, DOCUMENT_LIMITS)
                catalog = await asyncio.to_thread(decode_catalog, body or b"")
                if catalog.last_version < head_version and self.is_certified(catalog, epoch):
                    await self.adopt_catalog(catalog)

        await map_concurrently(fetch_from_peer, self._peers.list_reachable_peers())

    async def derive_catalog(self, manifest_hashes: Iterable[str]) -> None:
        """Adopt the local segments that end at one of `manifest_hashes`, which are the head's ancestors, newest first.

        A restore installs segments without a checkpoint, and the checkpoint's file may be damaged.
        """
        if not self.directory.is_listed and not self.catalog.segments:
            with contextlib.suppress(OSError, UnavailableError):
                await asyncio.wait_for(self.directory.list_files(), _LISTING_TIMEOUT_SECONDS)
        last_hashes = {segment.hash for segment in self.directory.segments if segment.last > self.catalog.last_version}
        for name in filter(last_hashes.__contains__, manifest_hashes):
            if catalog := derive_catalog(self.directory.segments, name):
                await self.adopt_catalog(catalog)
                return

    async def read_part(self, segment: Segment, index: int, decode_part: Callable[[bytes], T]) -> tuple[bytes, T]:
        """Return the first copy that `decode_part` accepts, and its result."""
        try:
            part = await self.directory.read_part(segment, index)
            return part, await self._decode_part(decode_part, part)
        except IntegrityError as error:
            self.directory.report_damage(segment.file_name, error)
            cause = str(error)
        except UnavailableError as error:
            cause = str(error)

        async def verify_part(body: bytes) -> tuple[bytes, T]:
            max_count = segment.last - segment.first + 1 if index == MANIFEST_PART else BLOCK_VERSION_COUNT
            await self._decode_part(lambda data: len(decompress_received_items(data, max_count)), body)
            return body, await self._decode_part(decode_part, body)

        if result := await self._peers.fetch_from_any(f"/v1/peer/segments/{segment.file_name}/{index}", verify_part):
            return result
        raise UnavailableError(f"no reachable replica can read versions {segment.first} to {segment.last}: {cause}")

    async def _decode_part(self, decode_part: Callable[[bytes], T], part: bytes) -> T:
        """However many members read the archive, they occupy few threads of the executor in which commits fsync."""
        async with self._decoding_slots:
            return await asyncio.to_thread(decode_part, part)

    async def read_manifests(self, segment: Segment) -> SegmentManifests:
        if (manifests := self._manifests.pop(segment, None)) is None:
            _, manifests = await self.read_part(segment, MANIFEST_PART, lambda part: decode_manifests(part, segment))
        self._manifests[segment] = manifests
        if len(self._manifests) > _CACHED_SEGMENT_COUNT:
            del self._manifests[next(iter(self._manifests))]
        return manifests

    async def _read_block(self, manifests: SegmentManifests, position: int) -> tuple[bytes, bytes]:
        """Return the block and the record at `position`. The last block is cached for sequential readers."""
        key = manifests.segment, 1 + position // BLOCK_VERSION_COUNT
        if self._last_block and self._last_block[0] == key:
            with contextlib.suppress(IntegrityError):
                return self._last_block[1], decode_record(self._last_block[2], manifests, position)

        def decode_part(part: bytes) -> tuple[list[memoryview], bytes]:
            return (items := decompress_items(part)), decode_record(items, manifests, position)

        part, (items, record) = await self.read_part(*key, decode_part)
        self._last_block = key, part, items
        return part, record

    async def read_record(self, manifests: SegmentManifests, position: int) -> bytes:
        return (await self._read_block(manifests, position))[1]

    async def _find_position(self, version: int) -> tuple[SegmentManifests, int] | None:
        """Return None if `version` is not archived, or a restore has skipped it."""
        for segment in self.catalog.select_segments(version, version):
            manifests = await self.read_manifests(segment)
            if manifests.versions[position := bisect.bisect_left(manifests.versions, version)] == version:
                return manifests, position
        return None

    async def read_block(self, version: int) -> bytes | None:
        location = await self._find_position(version)
        return (await self._read_block(*location))[0] if location else None

    async def read_version(self, version: int) -> tuple[bytes, bytes] | None:
        """Return the manifest and the record."""
        if (location := await self._find_position(version)) is None:
            return None
        manifests, position = location
        return manifests.encoded[position], await self.read_record(manifests, position)

    async def find_local_locations(self, name: str, min_version: int = 0) -> tuple[list[tuple[int, int]], bool]:
        """Return where the index has `name`, and whether it covers every version from `min_version` on."""
        catalog = self.catalog
        runs, uncovered_ordinals = self.directory.select_runs(catalog.segments)
        first_ordinal = catalog.find_ordinal(min_version)
        runs = [run for run in runs if run.start + run.size > first_ordinal]
        is_complete = not uncovered_ordinals or uncovered_ordinals[0] < first_ordinal
        return await self.directory.find_locations(runs, name), is_complete

    async def search_versions(
        self, name: str, inspect_version: _Inspector[T], min_version: int = 0, asks_peers: bool = True
    ) -> T | None:
        """Return the first result of `inspect_version` for a version that may have the update or blob `name`.

        Without a result, raise UnavailableError unless the index covers every version from `min_version` on.
        """
        try:
            locations, is_complete = await self.find_local_locations(name, min_version)
            cause = "this replica is still fetching or indexing the archive"
        except UnavailableError as error:
            locations, is_complete, cause = [], False, str(error)
        if (result := await self._inspect_locations(locations, inspect_version)) is not None or is_complete:
            return result
        for peer in self._peers.list_reachable_peers() if asks_peers else ():
            with contextlib.suppress(UnavailableError, IntegrityError):
                body = await self._peers.fetch_resource(peer, f"/v1/peer/locations/{name}", MESSAGE_LIMITS)
                locations = decode_object(body or b"", list[tuple[Count, Count]])[:MAX_LOCATION_COUNT]
                if (result := await self._inspect_locations(locations, inspect_version)) is not None:
                    return result
        raise UnavailableError(f"cannot search every archived version for {name}: {cause}")

    async def _inspect_locations(self, locations: list[tuple[int, int]], inspect_version: _Inspector[T]) -> T | None:
        for ordinal, position in locations:
            for segment in self.catalog.segments[ordinal : ordinal + 1]:
                manifests = await self.read_manifests(segment)
                if position < len(manifests.encoded) and (result := await inspect_version(manifests, position)):
                    return result
        return None

    async def select_local_blobs(self, catalog: Catalog, names: Iterable[str], verified: set[Segment]) -> set[str]:
        """Return those of the manifests and records `names` that an intact local segment of `catalog` holds.

        A segment that is not in `verified` is read from the disk, and added.
        """
        directory, names = self.directory, set(names)
        runs, _ = directory.select_runs(catalog.segments)
        ordinals = await directory.run_in_background(
            lambda: {ordinal for name in names for ordinal, _ in directory.search_runs(runs, name)}
        )
        archived_names: set[str] = set()
        for segment in filter(directory.has_segment, map(catalog.segments.__getitem__, sorted(ordinals))):
            if segment not in verified and not await directory.verify_segment(segment):
                continue
            verified.add(segment)
            manifests = await self.read_manifests(segment)
            archived_names |= names.intersection([*map(compute_hash, manifests.encoded), *manifests.record_hashes])
        return archived_names

    async def find_blob(self, name: str, asks_peers: bool = True) -> bytes | None:
        """Return the archived manifest or record with the hash `name`."""

        async def select_blob(manifests: SegmentManifests, position: int) -> bytes | None:
            if manifests.record_hashes[position] == name:
                return await self.read_record(manifests, position)
            return data if compute_hash(data := manifests.encoded[position]) == name else None

        return await self.search_versions(name, select_blob, asks_peers=asks_peers)
