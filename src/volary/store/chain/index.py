"""This replica's index of the committed chain: manifests by version, outcomes by update ID.

Invariant: the index holds the hot versions of one chain, from the last archived segment to the head, each with all its
outcomes. It is derived from blobs, so a damaged database is rebuilt, and queries raise UnavailableError until it is
complete. No synchronous query reads the archive: one that needs an archived manifest raises UnavailableError until
`load_requested_manifests` has copied that segment's manifests into the index.
"""

import asyncio
import bisect
import contextlib
import functools
import itertools
import math
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar

from volary.concurrency import Batcher, Notifier, map_concurrently
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.durability import VersionRange
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError, UnavailableError
from volary.protocol.messages import Outcome
from volary.protocol.outcome_tree import create_outcome_table
from volary.store.blobs.directory import Blob
from volary.store.chain.history import Page, load_page
from volary.store.chain.index_database import IndexDatabase
from volary.store.ledger.transactions import Ledger
from volary.store.peers.calls import Peers
from volary.store.peers.replication import BlobDestroyedError, BlobMissingError, BlobUnreadableError, ReplicatedBlobs
from volary.store.segments import catalog as catalogs
from volary.store.segments.catalog import Catalog, Segment
from volary.store.segments.encoding import SegmentManifests
from volary.store.segments.store import SegmentStore

T = TypeVar("T")

RECENT_VERSION_COUNT = 64
_OUTCOME_TABLE_COUNT = 4
"""Every trainer of a new version asks for its outcome, so scanning the record for each would take quadratic time."""
_CHECKPOINT_POLL_SECONDS = 5.0
"""During a long catch-up, whose older versions the peers may archive meanwhile."""
MANIFEST_CACHE_SECONDS = 60.0
"""For how long after their last use the index keeps archived manifests that retention does not need."""


class ChainIndex:
    def __init__(
        self,
        path: Path,
        genesis_hash: str,
        ledger: Ledger,
        blobs: ReplicatedBlobs,
        peers: Peers,
        segments: SegmentStore,
    ) -> None:
        self._genesis_hash = genesis_hash
        self._first_manifest = encode_object(
            Manifest(0, None, genesis_hash, compute_hash(encode_object(VersionRecord())))
        )
        self.segments = segments
        self._requested_segments: set[Segment] = set()
        self._segment_use_times: dict[Segment, float] = {}
        self.manifests_requested = Notifier()
        self._ledger = ledger
        self._blobs = blobs
        self._peers = peers
        self._database = IndexDatabase(path)
        self._catch_ups = Batcher(self._catch_up_once, concurrency=1, max_batch_size=2**31)
        self._recent: deque[tuple[Manifest, VersionRecord]] = deque(maxlen=RECENT_VERSION_COUNT)
        self._outcome_tables: dict[int, dict[str, Outcome]] = {}
        self._write_in_progress: asyncio.Future[Any] | None = None
        self._write_lock = asyncio.Lock()
        self._checkpoint_poll_time = -math.inf
        self._is_rebuilding = False
        self._hash = ""
        self._stored_records: dict[bytes, bytes] = {}
        """By manifest: the record of the version that this replica has last computed and stored."""

    async def close(self) -> None:
        await self._catch_ups.close()
        if self._write_in_progress is not None:
            await asyncio.wait([self._write_in_progress])
        self._database.close()

    def _get_database(self) -> IndexDatabase:
        if self._is_rebuilding or self._database.is_damaged:
            raise UnavailableError("the chain index was damaged and is being rebuilt")
        return self._database

    @property
    def first_hot_version(self) -> int:
        return self.segments.catalog.last_version + 1

    def get_manifests(self, first: int, last: int) -> list[bytes]:
        database, catalog, manifests = self._get_database(), self.segments.catalog, []
        if first <= 0 == last <= catalog.last_version:
            return [self._first_manifest]
        if first <= catalog.last_version:
            for segment in catalog.select_segments(first, min(last, database.count_versions() - 1)):
                self._segment_use_times[segment] = time.monotonic()
                if not database.has_manifests(segment):
                    self._requested_segments.add(segment)
                    self.manifests_requested.notify_all()
                    raise UnavailableError(f"the manifests of versions {segment.first} to {segment.last} are loading")
                manifests += database.get_manifests(max(first, segment.first), min(last, segment.last))
        return manifests + database.get_manifests(first, last, catalog.last_segment)

    def count_versions(self) -> int:
        return self._get_database().count_versions()

    def get_hash(self, version: int) -> str | None:
        if version == (catalog := self.segments.catalog).last_version:
            return catalog.last_hash
        manifests = self.get_manifests(version, version)
        return compute_hash(manifests[0]) if manifests else None

    def get_enclosing_manifests(self, first: int, last: int) -> list[tuple[int, bytes]]:
        """As in `IndexDatabase`, for the hot versions."""
        return self._get_database().get_enclosing_manifests(first, last, self.segments.catalog.last_segment)

    def list_hot_versions(self, first: int, max_count: int) -> list[int]:
        return self._get_database().list_versions(max(first, self.first_hot_version), max_count)

    async def read_manifests(self, first: int, last: int) -> list[bytes]:
        """Return those of versions `first` to `last`, archived or not. If a restore has skipped `last`, the version
        after the gap follows, which shows where the chain continues."""
        rows: list[tuple[int, bytes]] = []
        while first <= last and (ordinal := (catalog := self.segments.catalog).find_ordinal(first)) < len(
            catalog.segments
        ):
            if self._get_database().has_manifests(segment := catalog.segments[ordinal]):
                bounds = max(first, segment.first), min(max(last, segment.first), segment.last)
                rows += [row for row in self._database.get_enclosing_manifests(*bounds) if row[0] >= first]
            else:
                manifests = await self.segments.read_manifests(segment)
                start, end = (bisect.bisect_left(manifests.versions, version) for version in (first, last))
                rows += zip(manifests.versions[start : end + 1], manifests.encoded[start : end + 1], strict=True)
            first = segment.last + 1
        rows += [row for row in self.get_enclosing_manifests(first, last) if row[0] >= first]
        return [data for _, data in rows]

    async def read_version(self, version: int) -> tuple[bytes, bytes] | None:
        """Return the manifest and the record of an indexed `version`, archived or not."""
        if version < self.first_hot_version:
            return await self.segments.read_version(version)
        for data in self.get_manifests(version, version):
            return data, await self._blobs.read_blob(BlobKind.CHAIN, self._decode_manifest(data).record_hash)
        return None

    async def read_blob(self, name: str) -> bytes:
        """Return a chain blob, archived or not. Raise like `ReplicatedBlobs.read_blob`."""
        if data := await self._blobs.read_locally(BlobKind.CHAIN, name):
            return data
        try:
            data = await self.segments.find_blob(name)
        except UnavailableError as archive_error:
            with contextlib.suppress(BlobMissingError):
                return await self._blobs.read_blob(BlobKind.CHAIN, name)
            raise archive_error
        return data or await self._blobs.read_blob(BlobKind.CHAIN, name)

    async def load_manifests(self, ranges: Iterable[VersionRange]) -> None:
        """Make the archived manifests of `ranges` available to the synchronous queries."""
        catalog = self.segments.catalog
        for segment in {segment for versions in ranges for segment in catalog.select_segments(*versions)}:
            await self._load_segment_manifests(segment)

    async def load_requested_manifests(self) -> None:
        """Load those for which a synchronous query has failed."""
        while self._requested_segments:
            await self._load_segment_manifests(self._requested_segments.pop())

    async def _load_segment_manifests(self, segment: Segment) -> None:
        def insert_manifests(manifests: SegmentManifests) -> None:
            if not self._is_rebuilding:
                self._database.insert_manifests(manifests)

        self._segment_use_times[segment] = time.monotonic()
        if not (database := self._get_database()).has_manifests(segment) and segment.last < database.count_versions():
            manifests = await self.segments.read_manifests(segment)
            await self._run_write(lambda: insert_manifests(manifests))

    async def delete_archived_manifests(self, kept_ranges: Iterable[VersionRange]) -> None:
        """Keep the segments that overlap `kept_ranges`, and those that were used recently."""
        catalog, min_time = self.segments.catalog, time.monotonic() - MANIFEST_CACHE_SECONDS
        self._segment_use_times = {key: value for key, value in self._segment_use_times.items() if value > min_time}
        kept_segments = {segment for versions in kept_ranges for segment in catalog.select_segments(*versions)}
        first = 0
        while self.count_versions() > catalog.last_version + 1:
            versions = self._database.list_versions(first, 1)
            if not versions or versions[0] > catalog.last_version:
                return
            segment = catalog.segments[catalog.find_ordinal(versions[0])]
            if segment not in kept_segments and segment not in self._segment_use_times:
                await self._run_write(functools.partial(self._database.delete_manifests, versions[0], segment.last))
            first = segment.last + 1

    async def delete_archived_outcomes(self) -> None:
        database = self._get_database()
        await self._save_archived_version(self.segments.catalog)
        prefix: int | None = 0
        while prefix is not None:
            prefix = await self._run_write(functools.partial(database.delete_archived_outcomes, prefix))
        await self._run_write(database.release_free_space)

    async def _save_archived_version(self, catalog: Catalog) -> None:
        if self._database.get_archived_version() < catalog.last_version:
            await self._run_write(lambda: self._database.set_archived_version(catalog.last_version))

    async def find_archived_outcome(self, update_id: str, min_version: int = 0) -> Outcome | None:
        """Return None only if no archived version from `min_version` on has the update."""

        async def select_outcome(manifests: SegmentManifests, position: int) -> Outcome | None:
            record = decode_object(await self.segments.read_record(manifests, position), VersionRecord)
            return create_outcome_table(manifests.versions[position], record).get(update_id)

        if min_version >= self.first_hot_version:
            return None
        return await self.segments.search_versions(update_id, select_outcome, min_version)

    def get_delta_hashes(self, first: int, last: int) -> dict[int, str]:
        """Return the hash of each version from `first` to `last`, except version 0 and skipped numbers."""
        if max(first, 0) <= last and last >= self.count_versions():
            raise UnavailableError(f"version {last} is not indexed yet")
        manifests = [decode_object(data, Manifest) for data in self.get_manifests(first, last)]
        return {manifest.version: manifest.delta_hash for manifest in manifests if manifest.delta_hash is not None}

    def list_delta_hashes(self, first: int, last: int) -> list[str]:
        return list(self.get_delta_hashes(first, last).values())

    def collect_delta_hashes(self, ranges: Iterable[VersionRange]) -> set[str]:
        return {name for first, last in ranges for name in self.list_delta_hashes(first, last)}

    def get_outcome(self, update_id: str) -> Outcome | None:
        return self.get_outcomes([update_id]).get(update_id)

    def get_outcomes(self, update_ids: Iterable[str]) -> dict[str, Outcome]:
        """Return the outcomes in the hot versions, by ID. Each record is read once."""
        database, ids_by_version = self._get_database(), defaultdict[int, list[str]](list)
        for update_id in update_ids:
            for version in database.list_candidate_versions(update_id):
                if version >= self.first_hot_version:
                    ids_by_version[version].append(update_id)
        outcomes: dict[str, Outcome] = {}
        for version, names in ids_by_version.items():
            table = self._get_outcome_table(version)
            outcomes |= {name: table[name] for name in names if name in table}
        return outcomes

    async def read_base_version(self, version: int, update_id: str) -> int | None:
        """Return the `base_version` that the record of `version` has for the update."""
        archived = await self.segments.read_version(version) if version < self.first_hot_version else None
        record = decode_object(archived[1], VersionRecord) if archived else self._get_record(version)
        updates = (update for updates in (record.merged, record.rejected) for update in updates)
        return next((update.base_version for update in updates if update.update_id == update_id), None)

    def _get_outcome_table(self, version: int) -> dict[str, Outcome]:
        if (table := self._outcome_tables.get(version)) is None:
            table = self._outcome_tables[version] = create_outcome_table(version, self._get_record(version))
            if len(self._outcome_tables) > _OUTCOME_TABLE_COUNT:
                del self._outcome_tables[min(self._outcome_tables)]
        return table

    def _get_record(self, version: int) -> VersionRecord:
        for manifest, record in reversed(self._recent):
            if manifest.version == version:
                return record
        for data in self.get_manifests(version, version):
            if record_data := self._blobs.directory.read_blob(BlobKind.CHAIN, self._decode_manifest(data).record_hash):
                return decode_object(record_data, VersionRecord)
        raise UnavailableError(f"the record of version {version} awaits repair")

    def get_recent_versions(self, count: int) -> list[tuple[Manifest, VersionRecord]]:
        """Return up to `count` of the last RECENT_VERSION_COUNT versions, oldest first."""
        return list(self._recent)[-count:]

    def verify_outcomes(self, version: int, record: bytes) -> None:
        """Start a rebuild and raise UnavailableError unless every update in the `record` of `version` is indexed."""
        if version >= self.first_hot_version:
            self._get_database().verify_outcomes(version, decode_object(record, VersionRecord))

    async def verify_entries(self, first_version: int, update_id: str | None = None) -> None:
        """Compare with the blobs the hot hashes from `first_version` on, and whether `update_id` has an outcome
        there. A difference starts a rebuild and raises UnavailableError."""
        head = self._ledger.view.head
        await self.catch_up()
        name, version = head.hash, head.version + 1
        while name and name != self.segments.catalog.last_hash and version > first_version:
            manifest, record = await self.load_version(await self._blobs.read_blob(BlobKind.CHAIN, name))
            version = manifest.version
            update_ids = [update.update_id for updates in (record.merged, record.rejected) for update in updates]
            is_outcome_lost = update_id in update_ids and self.get_outcome(update_id) is None
            if is_outcome_lost or self.get_hash(version) != name:
                raise self._database.report_damage(f"the rows of version {version} differ from its blobs")
            name = manifest.parent or ""

    def prepare_version(self, manifest: bytes, record: bytes) -> None:
        """Both are on the local disk. If that version commits, indexing it needs no read."""
        self._stored_records = {manifest: record}

    async def catch_up(self) -> None:
        """Index every version up to the head that the ledger's view has at the time of the call."""
        if self._hash != self._ledger.view.head.hash or self._database.is_damaged:
            await self._catch_ups.enqueue(None)

    async def _catch_up_once(self, requests: list[None]) -> list[None]:
        head, database = self._ledger.view.head, self._database
        if not database.is_damaged and database.get_archived_version() >= self.first_hot_version:
            database.report_damage("it lacks versions that the saved checkpoint does not cover")
        if database.is_damaged:
            self._is_rebuilding, self._hash = True, ""
            self._recent.clear()
            self._outcome_tables.clear()
            await self._run_write(database.recreate)
        if self._hash == head.hash:
            return requests
        while not await self._index_new_versions(head.version, head.hash):
            continue
        recent_version = self._recent[-1][0].version if self._recent else -1
        first = max(recent_version, head.version - RECENT_VERSION_COUNT) + 1
        manifests = database.get_manifests(first, head.version, self.segments.catalog.last_segment)
        if len(manifests) == 1 and (record := self._stored_records.pop(manifests[0], None)):
            self._recent.append((self._decode_manifest(manifests[0]), decode_object(record, VersionRecord)))
        else:
            load_version = functools.partial(self._load_recent_version, head.version)
            self._recent.extend(filter(None, await map_concurrently(load_version, manifests)))
        self._is_rebuilding, self._hash = False, head.hash
        return requests

    async def _index_new_versions(self, version: int, manifest_hash: str | None) -> bool:
        """Follow parent hashes from the head down to an indexed version or the checkpoint. Each page is written while
        the next loads. Return False, and publish nothing, if the checkpoint has changed meanwhile."""
        database, is_first, needs_pack = self._database, True, False
        page: Page = []
        if 0 < database.count_versions() <= self._ledger.view.control.epoch:
            # A manifest does not name its parent's number, so the walk cannot stop at a version before the gap.
            await self._run_write(lambda: database.delete_versions(0))
        catalog, head_version, is_long_walk = self.segments.catalog, version, not database.count_versions()
        await self._save_archived_version(catalog)
        while manifest_hash != catalog.last_hash:
            if manifest_hash is None or version <= catalog.last_version:
                raise UnavailableError(f"the head does not descend from the checkpoint, version {catalog.last_version}")
            if database.get_hash(version, catalog.last_segment) == manifest_hash:
                break
            max_count = max(1, version + 1 - max(database.count_versions(), catalog.last_version + 1))
            is_long_walk |= max_count >= catalogs.SEGMENT_VERSION_COUNT
            if is_long_walk and version >= catalogs.SEGMENT_VERSION_COUNT - 1:
                await self._find_checkpoint(head_version, manifest_hash, page)
            if catalog.segments != self.segments.catalog.segments:
                return False
            loading = self._load_page(manifest_hash, max_count)
            if page:
                write = functools.partial(self._write_page, page, needs_pack, is_first, is_last=False)
                (page, needs_pack), _ = await asyncio.gather(loading, self._run_write(write))
                is_first = False
            else:
                page, needs_pack = await loading
            page = [item for item in page if self._decode_manifest(item[0]).version > catalog.last_version] or page[:1]
            oldest = self._decode_manifest(page[-1][0])
            version, manifest_hash = oldest.version - 1, oldest.parent
        if catalog.segments and manifest_hash == catalog.last_hash:
            version = catalog.last_version
            if not page:
                raise UnavailableError(f"the head is the archived version {version}")
        if database.count_versions() > version + 1:
            await self._run_write(lambda: database.delete_versions(version + 1))
            self._recent.clear()
            self._outcome_tables.clear()
        await self._run_write(lambda: self._write_page(page, needs_pack, is_first, is_last=True))
        return True

    async def _load_page(self, manifest_hash: str, max_count: int) -> tuple[Page, bool]:
        if page := [item for item in self._stored_records.items() if compute_hash(item[0]) == manifest_hash]:
            return page, False
        return await load_page(self._blobs, self._peers, manifest_hash, max_count, self._ledger.view.lost_records)

    async def _find_checkpoint(self, head_version: int, parent_hash: str, page: Page) -> None:
        """Adopt a peer's, or else the local segments that end at `parent_hash` or in `page`, which are ancestors."""
        if time.monotonic() - self._checkpoint_poll_time > _CHECKPOINT_POLL_SECONDS:
            await self.segments.fetch_catalog(self._ledger.view.control.epoch, head_version)
            self._checkpoint_poll_time = time.monotonic()
        await self.segments.derive_catalog([*(compute_hash(data) for data, _ in page), parent_hash])

    def _write_page(self, page: Page, needs_pack: bool, is_first: bool, is_last: bool) -> None:
        if needs_pack:
            self._blobs.directory.packs.write_pack(itertools.chain.from_iterable(page))
        self._database.stage_versions(page, is_first, is_last)

    def _decode_manifest(self, data: bytes) -> Manifest:
        manifest = decode_object(data, Manifest)
        if manifest.genesis_hash != self._genesis_hash:
            raise InputError(f"genesis_directory holds {self._genesis_hash}, the chain has {manifest.genesis_hash}")
        return manifest

    async def _load_recent_version(self, head_version: int, data: bytes) -> tuple[Manifest, VersionRecord] | None:
        """Return None if the record is in no readable file, unless it is the head's, which the next step needs."""
        try:
            return await self.load_version(data)
        except (BlobDestroyedError, BlobUnreadableError):
            if self._decode_manifest(data).version == head_version:
                raise
            return None

    async def load_version(self, data: bytes) -> tuple[Manifest, VersionRecord]:
        manifest = self._decode_manifest(data)
        if manifest.version < self.first_hot_version:  # A rollback's step reads the record from the hot files.
            record = memoryview(await self.read_blob(manifest.record_hash))
            await self._blobs.store_locally(Blob(BlobKind.CHAIN, manifest.record_hash, record))
        else:
            record = memoryview(await self._blobs.read_blob(BlobKind.CHAIN, manifest.record_hash))
        return manifest, decode_object(record, VersionRecord)

    async def _run_write(self, write: Callable[[], T]) -> T:
        """A thread cannot be cancelled, so the next write and `close` wait for it."""
        async with self._write_lock:
            if self._write_in_progress is not None and not self._write_in_progress.done():
                await asyncio.wait([self._write_in_progress])
            future = asyncio.create_task(asyncio.to_thread(write))
            self._write_in_progress = future
            return await asyncio.shield(future)
