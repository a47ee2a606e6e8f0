"""This replica's index of the committed chain: manifests by version, outcomes by update ID.

Invariant: the index holds versions 0 to `version` of one chain, each with all its outcomes. It is derived from
blobs, so an unreadable file is rebuilt.
"""

import asyncio
import functools
import logging
import sqlite3
from collections import deque
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from volary.concurrency import Batcher, map_concurrently
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import InputError
from volary.protocol.messages import MAX_MANIFESTS_PER_REQUEST, Outcome, UpdateState
from volary.store.blobs import Blob
from volary.store.ledger import Ledger
from volary.store.peers import Peers
from volary.store.replication import ReplicatedBlobs

RECENT_VERSION_COUNT = 64
_VERSIONS_PER_TRANSACTION = 64
_PAGING_THRESHOLD = 8

_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
PRAGMA user_version = 1;
CREATE TABLE IF NOT EXISTS versions (version INTEGER PRIMARY KEY, manifest BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS outcomes (
    update_id TEXT PRIMARY KEY, version INTEGER NOT NULL, trainer TEXT NOT NULL, weight REAL, reason TEXT
) WITHOUT ROWID;
"""

logger = logging.getLogger(__name__)


def _open_database(path: Path) -> sqlite3.Connection:
    connection = sqlite3.connect(path, check_same_thread=False)
    try:
        connection.executescript(_SCHEMA)
    except sqlite3.OperationalError:
        connection.close()
        raise
    except sqlite3.DatabaseError:
        logger.warning("rebuilding an unreadable chain index", extra={"path": path})
        connection.close()
        for file in path.parent.glob(f"{path.name}*"):
            file.unlink()
        return _open_database(path)
    return connection


class ChainIndex:
    def __init__(self, path: Path, genesis_hash: str, ledger: Ledger, blobs: ReplicatedBlobs, peers: Peers) -> None:
        self._genesis_hash = genesis_hash
        self._ledger = ledger
        self._blobs = blobs
        self._peers = peers
        self._writer = _open_database(path)
        self._reader = _open_database(path)
        self._catch_ups = Batcher(self._catch_up_once, concurrency=1, max_batch_size=2**31)
        self._recent: deque[tuple[Manifest, VersionRecord]] = deque(maxlen=RECENT_VERSION_COUNT)
        self._write_in_progress: asyncio.Future[None] | None = None
        self._hash = ""

    async def close(self) -> None:
        await self._catch_ups.close()
        if self._write_in_progress is not None:
            await asyncio.wait([self._write_in_progress])
        self._reader.close()
        self._writer.close()

    def get_manifests(self, first: int, last: int) -> list[bytes]:
        query = "SELECT manifest FROM versions WHERE version BETWEEN ? AND ? ORDER BY version"
        return [manifest for (manifest,) in self._reader.execute(query, (first, last))]

    def get_hash(self, version: int) -> str | None:
        manifests = self.get_manifests(version, version)
        return compute_hash(manifests[0]) if manifests else None

    def list_delta_hashes(self, first: int, last: int) -> list[str]:
        manifests = (decode_object(data, Manifest) for data in self.get_manifests(first, last))
        return [manifest.delta_hash for manifest in manifests if manifest.delta_hash is not None]

    def get_outcome(self, update_id: str) -> Outcome | None:
        query = "SELECT trainer, version, weight, reason FROM outcomes WHERE update_id = ?"
        for trainer, version, weight, reason in self._reader.execute(query, (update_id,)).fetchall():
            state = UpdateState.MERGED if reason is None else UpdateState.REJECTED
            return Outcome(update_id, state, trainer, version, weight, reason)
        return None

    def get_recent_versions(self, count: int) -> list[tuple[Manifest, VersionRecord]]:
        """Return up to `count` of the last RECENT_VERSION_COUNT versions, oldest first."""
        return list(self._recent)[-count:]

    async def catch_up(self) -> None:
        """Index every version up to the head that the ledger's view has at the time of the call."""
        if self._hash != self._ledger.view.head.hash:
            await self._catch_ups.enqueue(None)

    async def _catch_up_once(self, requests: list[None]) -> list[None]:
        head = self._ledger.view.head
        if self._hash == head.hash:
            return requests
        manifests = await self._collect_new_manifests(head.version, head.hash)
        first_version = head.version + 1 - len(manifests)
        if self.get_hash(first_version) is not None:
            await self._run_write(lambda: self._delete_versions(first_version))
            self._recent.clear()
        if not self._recent:
            indexed = self.get_manifests(first_version - RECENT_VERSION_COUNT, first_version - 1)
            self._recent.extend(await map_concurrently(self._load_version, indexed))
        for start in range(0, len(manifests), _VERSIONS_PER_TRANSACTION):
            batch = manifests[start : start + _VERSIONS_PER_TRANSACTION]
            versions = await map_concurrently(self._load_version, batch)
            await self._run_write(functools.partial(self._insert_versions, batch, [record for _, record in versions]))
            self._recent.extend(versions)
        self._hash = head.hash
        return requests

    async def _collect_new_manifests(self, version: int, manifest_hash: str | None) -> list[bytes]:
        """Follow parent hashes from the head down to a version that is indexed. Return the oldest first."""
        manifests: list[bytes] = []
        page: dict[str, bytes] = {}
        while manifest_hash is not None and self.get_hash(version) != manifest_hash:
            if manifest_hash not in page and len(manifests) % MAX_MANIFESTS_PER_REQUEST == _PAGING_THRESHOLD:
                page = await self._fetch_manifest_page(version)
            data = page.get(manifest_hash) or await self._blobs.read_blob(BlobKind.CHAIN, manifest_hash)
            manifests.append(data)
            version, manifest_hash = version - 1, decode_object(data, Manifest).parent
        return manifests[::-1]

    async def _fetch_manifest_page(self, last: int) -> dict[str, bytes]:
        """Fetch many manifests in one round trip, for a replica that is far behind."""
        (indexed_count,) = self._reader.execute("SELECT coalesce(max(version) + 1, 0) FROM versions").fetchone()
        first = max(min(indexed_count, last), last + 1 - MAX_MANIFESTS_PER_REQUEST)
        body = await self._peers.fetch_from_any(f"/v1/manifests?first={first}&last={last}")
        page = {compute_hash(data): data for data in msgspec.json.decode(body or b"[]", type=list[bytes])}
        await self._blobs.store_locally(*(Blob(BlobKind.CHAIN, name, memoryview(data)) for name, data in page.items()))
        return page

    async def _load_version(self, data: bytes) -> tuple[Manifest, VersionRecord]:
        manifest = decode_object(data, Manifest)
        if manifest.genesis_hash != self._genesis_hash:
            raise InputError(f"genesis_directory holds {self._genesis_hash}, the chain has {manifest.genesis_hash}")
        record = await self._blobs.read_blob(BlobKind.CHAIN, manifest.record_hash)
        return manifest, decode_object(record, VersionRecord)

    async def _run_write(self, write: Callable[[], None]) -> None:
        """A thread cannot be cancelled, so `close` waits for it before it closes the connection."""
        self._write_in_progress = asyncio.ensure_future(asyncio.to_thread(write))
        await asyncio.shield(self._write_in_progress)

    def _delete_versions(self, first_version: int) -> None:
        """Drop versions that the store no longer has, which happens only after faults beyond a minority."""
        with self._writer:
            self._writer.execute("DELETE FROM versions WHERE version >= ?", (first_version,))
            self._writer.execute("DELETE FROM outcomes WHERE version >= ?", (first_version,))

    def _insert_versions(self, manifests: Sequence[bytes], records: Sequence[VersionRecord]) -> None:
        with self._writer:
            for data, record in zip(manifests, records, strict=True):
                version = decode_object(data, Manifest).version
                merged = [(update.update_id, update.trainer, update.weight, None) for update in record.merged]
                rejected = [(update.update_id, update.trainer, None, update.reason) for update in record.rejected]
                self._writer.execute("INSERT INTO versions VALUES (?, ?)", (version, data))
                # One statement per version: executemany would release and retake the GIL for every row.
                self._writer.execute(
                    "INSERT INTO outcomes SELECT json_extract(value, '$[0]'), ?, json_extract(value, '$[1]'),"
                    " json_extract(value, '$[2]'), json_extract(value, '$[3]') FROM json_each(?)",
                    (version, msgspec.json.encode([*merged, *rejected]).decode()),
                )
