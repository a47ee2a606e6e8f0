"""This replica's index of the committed chain: manifests by version, outcomes by update ID.

Invariant: the index holds versions 0 to `version` of one chain, each with all its outcomes. It is derived from
blobs, so a damaged database is rebuilt, and queries raise UnavailableError until it is complete.
"""

import asyncio
import functools
import itertools
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from pathlib import Path

from volary.concurrency import Batcher, map_concurrently
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.durability import VersionRange
from volary.protocol.encoding import decode_object
from volary.protocol.errors import InputError, UnavailableError
from volary.protocol.messages import Outcome
from volary.protocol.outcome_tree import create_outcome_table
from volary.store.chain.history import Page, load_page
from volary.store.chain.index_database import IndexDatabase
from volary.store.ledger.transactions import Ledger
from volary.store.peers.calls import Peers
from volary.store.peers.replication import BlobDestroyedError, BlobUnreadableError, ReplicatedBlobs

RECENT_VERSION_COUNT = 64
_OUTCOME_TABLE_COUNT = 4
"""Every trainer of a new version asks for its outcome, so scanning the record for each would take quadratic time."""


class ChainIndex:
    def __init__(self, path: Path, genesis_hash: str, ledger: Ledger, blobs: ReplicatedBlobs, peers: Peers) -> None:
        self._genesis_hash = genesis_hash
        self._ledger = ledger
        self._blobs = blobs
        self._peers = peers
        self._database = IndexDatabase(path)
        self._catch_ups = Batcher(self._catch_up_once, concurrency=1, max_batch_size=2**31)
        self._recent: deque[tuple[Manifest, VersionRecord]] = deque(maxlen=RECENT_VERSION_COUNT)
        self._outcome_tables: dict[int, dict[str, Outcome]] = {}
        self._write_in_progress: asyncio.Future[None] | None = None
        self._is_rebuilding = False
        self._hash = ""

    async def close(self) -> None:
        await self._catch_ups.close()
        if self._write_in_progress is not None:
            await asyncio.wait([self._write_in_progress])
        self._database.close()

    def _get_database(self) -> IndexDatabase:
        if self._is_rebuilding or self._database.is_damaged:
            raise UnavailableError("the chain index was damaged and is being rebuilt")
        return self._database

    def get_manifests(self, first: int, last: int) -> list[bytes]:
        return self._get_database().get_manifests(first, last)

    def count_versions(self) -> int:
        return self._get_database().count_versions()

    def get_hash(self, version: int) -> str | None:
        return self._get_database().get_hash(version)

    def get_enclosing_manifests(self, first: int, last: int) -> list[tuple[int, bytes]]:
        return self._get_database().get_enclosing_manifests(first, last)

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
        """Return the outcomes by ID. Each record is read once."""
        database, ids_by_version = self._get_database(), defaultdict[int, list[str]](list)
        for update_id in update_ids:
            for version in database.list_candidate_versions(update_id):
                ids_by_version[version].append(update_id)
        outcomes: dict[str, Outcome] = {}
        for version, names in ids_by_version.items():
            table = self._get_outcome_table(version)
            outcomes |= {name: table[name] for name in names if name in table}
        return outcomes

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
        self._get_database().verify_outcomes(version, decode_object(record, VersionRecord))

    async def verify_entries(self, first_version: int, update_id: str | None = None) -> None:
        """Compare with the blobs the hashes from `first_version` to the head, and whether `update_id` has an outcome
        there. A difference starts a rebuild and raises UnavailableError."""
        head = self._ledger.view.head
        await self.catch_up()
        name, version = head.hash, head.version + 1
        while name and version > first_version:
            manifest, record = await self.load_version(await self._blobs.read_blob(BlobKind.CHAIN, name))
            version = manifest.version
            update_ids = [update.update_id for updates in (record.merged, record.rejected) for update in updates]
            is_outcome_lost = update_id in update_ids and self.get_outcome(update_id) is None
            if is_outcome_lost or self.get_hash(version) != name:
                raise self._database.report_damage(f"the rows of version {version} differ from its blobs")
            name = manifest.parent or ""

    async def catch_up(self) -> None:
        """Index every version up to the head that the ledger's view has at the time of the call."""
        if self._hash != self._ledger.view.head.hash or self._database.is_damaged:
            await self._catch_ups.enqueue(None)

    async def _catch_up_once(self, requests: list[None]) -> list[None]:
        head, database = self._ledger.view.head, self._database
        if database.is_damaged:
            self._is_rebuilding, self._hash = True, ""
            self._recent.clear()
            self._outcome_tables.clear()
            await self._run_write(database.recreate)
        if self._hash == head.hash:
            return requests
        await self._index_new_versions(head.version, head.hash)
        recent_version = self._recent[-1][0].version if self._recent else -1
        manifests = database.get_manifests(max(recent_version, head.version - RECENT_VERSION_COUNT) + 1, head.version)
        versions = await map_concurrently(functools.partial(self._load_recent_version, head.version), manifests)
        self._recent.extend(filter(None, versions))
        self._is_rebuilding, self._hash = False, head.hash
        return requests

    async def _index_new_versions(self, version: int, manifest_hash: str | None) -> None:
        """Follow parent hashes from the head down to an indexed version. Each page is written while the next loads."""
        database, is_first, needs_pack = self._database, True, False
        page: Page = []
        if 0 < database.count_versions() <= self._ledger.view.control.epoch:
            # A manifest does not name its parent's number, so the walk cannot stop at a version before the gap.
            await self._run_write(lambda: database.delete_versions(0))
        while manifest_hash is not None and database.get_hash(version) != manifest_hash:
            max_count = max(1, version + 1 - database.count_versions())
            loading = load_page(self._blobs, self._peers, manifest_hash, max_count)
            if page:
                write = functools.partial(self._write_page, page, needs_pack, is_first, is_last=False)
                (page, needs_pack), _ = await asyncio.gather(loading, self._run_write(write))
                is_first = False
            else:
                page, needs_pack = await loading
            oldest = self._decode_manifest(page[-1][0])
            version, manifest_hash = oldest.version - 1, oldest.parent
        if database.get_hash(version + 1) is not None:
            await self._run_write(lambda: database.delete_versions(version + 1))
            self._recent.clear()
            self._outcome_tables.clear()
        await self._run_write(lambda: self._write_page(page, needs_pack, is_first, is_last=True))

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
        record = await self._blobs.read_blob(BlobKind.CHAIN, manifest.record_hash)
        return manifest, decode_object(record, VersionRecord)

    async def _run_write(self, write: Callable[[], None]) -> None:
        """A thread cannot be cancelled, so the next write and `close` wait for it."""
        if self._write_in_progress is not None and not self._write_in_progress.done():
            await asyncio.wait([self._write_in_progress])
        self._write_in_progress = asyncio.ensure_future(asyncio.to_thread(write))
        await asyncio.shield(self._write_in_progress)
