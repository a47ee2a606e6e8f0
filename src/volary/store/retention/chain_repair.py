"""Keeps every hot manifest and record, and every roster, on this replica. The index does not prove that they exist."""

import asyncio
import contextlib

from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.roster import decode_roster
from volary.store.chain.index import ChainIndex
from volary.store.ledger.transactions import Ledger
from volary.store.peers.replication import ReplicatedBlobs

_VERSIONS_PER_BATCH = 512


class ChainRepair:
    """Checks each version once, and all of them again after the loss of any chain blob."""

    def __init__(self, ledger: Ledger, chain: ChainIndex, blobs: ReplicatedBlobs) -> None:
        self._ledger = ledger
        self._chain = chain
        self._blobs = blobs
        self._next_version = 0
        self._is_detecting_loss = False
        """Stays True after an interrupted detection, whose result is unknown."""
        self.checked_rosters: set[str] = set()
        self._lock = asyncio.Lock()
        self.missing_versions: set[int] = set()
        self.is_checked = False
        """Every roster is on the disk, and `missing_versions` covers the hot versions."""

    async def repair_chain(self) -> None:
        """A cancelled call keeps its progress."""
        async with self._lock:
            was_interrupted, self._is_detecting_loss = self._is_detecting_loss, True
            is_lost = await asyncio.to_thread(self._blobs.directory.detect_chain_loss)
            self._is_detecting_loss = False
            if is_lost or was_interrupted:
                self._next_version, self.checked_rosters, self.is_checked = 0, set(), False
            end_version = self._ledger.view.head.version + 1
            await self._chain.catch_up()
            self._next_version = max(self._next_version, self._chain.first_hot_version)
            self.missing_versions = {
                version for version in self.missing_versions if version >= self._chain.first_hot_version
            }
            for first in {version - version % _VERSIONS_PER_BATCH for version in self.missing_versions}:
                await self._repair_versions(range(first, first + _VERSIONS_PER_BATCH))
            while versions := range(self._next_version, end_version)[:_VERSIONS_PER_BATCH]:
                await self._repair_versions(versions)
                following = self._chain.get_enclosing_manifests(versions.stop, versions.stop)
                self._next_version = following[-1][0] if following else versions.stop
            await self._repair_rosters()
            self.is_checked = True
            if not self.missing_versions:
                await asyncio.to_thread(self._blobs.directory.packs.delete_unreadable_packs)

    def report_missing_blob(self, version: int, name: str) -> None:
        if name not in self._ledger.view.lost_records:
            self.missing_versions.add(version)

    async def _repair_versions(self, versions: range) -> None:
        names_by_version = {
            version: (compute_hash(data), decode_object(data, Manifest).record_hash)
            for version, data in self._chain.get_enclosing_manifests(versions[0], versions[-1])
        }
        all_names = [name for names in names_by_version.values() for name in names]
        all_names = [name for name in all_names if name not in self._ledger.view.lost_records]
        with contextlib.suppress(UnavailableError):
            await self._blobs.repair_blobs(BlobKind.CHAIN, all_names)
        missing_names = await self._blobs.select_missing(BlobKind.CHAIN, all_names)
        self.missing_versions.difference_update(versions)
        self.missing_versions.update(
            version for version, names in names_by_version.items() if missing_names.intersection(names)
        )

    async def _repair_rosters(self) -> None:
        roster_hash: str | None = self._ledger.view.roster_hash
        names = []
        while roster_hash is not None and roster_hash not in self.checked_rosters:
            names.append(roster_hash)
            roster_hash = decode_roster(await self._blobs.read_blob(BlobKind.CHAIN, roster_hash)).parent
        await self._blobs.repair_blobs(BlobKind.CHAIN, names)
        self.checked_rosters.update(names)
