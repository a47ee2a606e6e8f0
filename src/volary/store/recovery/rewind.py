"""Moves the head back if the ledger names a version or a roster that is on no disk, as after a lost majority.

Invariant: the head moves back only while no replica can serve, and only to a committed version. The same transaction
halts the store and records the lost numbers, so an admin accepts the loss and no number names a second model.
It never moves below a complete version with a snapshot: that is a sign of damage, and a backup may hold the blob.
"""

import asyncio
import contextlib
import logging
import math
import time
from pathlib import Path

import msgspec

from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.roster import Roster
from volary.protocol.version_ranges import subtract_ranges
from volary.store.blobs.directory import Blob
from volary.store.chain.index import ChainIndex
from volary.store.ledger.membership import Membership
from volary.store.ledger.transactions import Ledger
from volary.store.peers.calls import Peers
from volary.store.peers.replication import BlobDestroyedError, ReplicatedBlobs
from volary.store.retention.snapshots import list_snapshot_manifests

PEER_PATH = "/v1/peer/committed-versions"
ATTEMPT_INTERVAL = 2.0
_CHECKED_VERSION_COUNT = 1024
"""Blobs lag the log only at the end of the chain. An older loss is not worth giving up every later version."""

logger = logging.getLogger(__name__)


class CommittedVersions(msgspec.Struct, frozen=True):
    """What a replica that cannot serve the head `head_hash` knows."""

    head_hash: str
    roster_number: int
    versions: list[tuple[int, str]]
    """The number and hash of recent versions."""
    snapshots: list[tuple[int, str]]
    """The number and hash of each version after 0 that has a snapshot."""


class HeadRewinder:
    def __init__(
        self,
        ledger: Ledger,
        chain: ChainIndex,
        blobs: ReplicatedBlobs,
        peers: Peers,
        membership: Membership,
        snapshot_directory: Path,
    ) -> None:
        self._snapshot_directory = snapshot_directory
        self._ledger = ledger
        self._chain = chain
        self._blobs = blobs
        self._peers = peers
        self._membership = membership
        self._is_reloading = False
        self._lost_roster_hash: str | None = None
        self._blocked_hash: str | None = None
        self._attempt_time = -math.inf

    async def reload_ledger(self) -> None:
        """Like `Ledger.reload`, but the view may hold a substitute for a lost roster. Call `index_chain` next."""
        self._is_reloading, self._lost_roster_hash = True, None
        try:
            await self._ledger.reload()
        finally:
            self._is_reloading = False

    async def substitute_roster(self, roster_hash: str, error: BlobDestroyedError) -> Roster:
        """Return the saved roster in place of one whose blob is on no disk, or raise `error`."""
        roster = self._membership.roster
        if roster_hash == self._membership.hash:
            await self._blobs.store_locally(self._get_roster_blob())
        elif self._is_reloading:
            self._lost_roster_hash = roster_hash
        else:
            raise error
        return roster

    def _get_roster_blob(self) -> Blob:
        return Blob(BlobKind.CHAIN, self._membership.hash, memoryview(self._membership.data))

    async def index_chain(self) -> None:
        """Like `ChainIndex.catch_up`. It raises UnavailableError after a rewind too, so that the caller reloads."""
        head_hash = self._ledger.view.head.hash
        try:
            if self._lost_roster_hash is not None:
                raise BlobDestroyedError(f"no replica holds roster {self._lost_roster_hash}")
            await self._chain.catch_up()
        except BlobDestroyedError:
            self._blocked_hash = head_hash
            if time.monotonic() - self._attempt_time > ATTEMPT_INTERVAL:
                self._attempt_time = time.monotonic()
                await self._rewind_head()
            raise
        self._blocked_hash = None

    async def list_committed_versions(self) -> CommittedVersions | None:
        """Return None unless a blob that is on no disk keeps this replica from serving."""
        if (head_hash := self._blocked_hash) is None:
            return None
        versions = await asyncio.to_thread(self._list_parents)
        with contextlib.suppress(UnavailableError):
            last = min(self._chain.count_versions() - 1, self._ledger.view.head.version)
            for first, end in subtract_ranges([(0, last)], self._ledger.view.get_lost_versions())[-2:]:
                start = max(first, end + 1 - _CHECKED_VERSION_COUNT)
                versions += enumerate(map(compute_hash, self._chain.get_manifests(start, end)), start)
        snapshots = await asyncio.to_thread(list_snapshot_manifests, self._snapshot_directory)
        return CommittedVersions(head_hash, self._membership.roster.number, versions, snapshots)

    def _list_parents(self) -> list[tuple[int, str]]:
        """The index may be damaged too. A stored manifest may be uncommitted, but its parent is committed."""
        manifests = self._blobs.directory.read_recent_manifests()
        return [(item.version - 1, item.parent) if item.parent else (0, name) for name, item in manifests.items()]

    async def _collect_reports(self, head_hash: str) -> list[CommittedVersions]:
        """Return none unless every replica is blocked at `head_hash`, and none has a newer roster than this one."""
        reports = []
        for peer in self._peers.list_peers():
            body = await self._peers.fetch_resource(peer, PEER_PATH)
            report = decode_object(body, CommittedVersions) if body else None
            if report is None or report.head_hash != head_hash or report.roster_number > self._membership.roster.number:
                return []
            reports.append(report)
        own_report = await self.list_committed_versions()
        return [*reports, own_report] if own_report else []

    async def _rewind_head(self) -> None:
        view = self._ledger.view
        head = view.head
        if not (reports := await self._collect_reports(head.hash)):
            return
        versions = {item for report in reports for item in report.versions}
        candidates = [item for item in versions if item[0] < head.version and not view.is_version_lost(item[0])]
        max_version = head.version
        for version, name in [(head.version, head.hash), *sorted(candidates, reverse=True)]:
            if version > max_version:
                continue
            if (lost_version := await self._find_lost_version(version, name)) is not None:
                max_version = lost_version - 1
                continue
            if version == head.version and self._lost_roster_hash is None:
                return
            await self._check_snapshots(version, {item for report in reports for item in report.snapshots})
            await self._blobs.store_on_majority(roster := self._get_roster_blob())
            if await self._ledger.rewind_head(head, version, name, roster.name):
                fields = {"version": version, "lost_head": head.version, "lost_roster": self._lost_roster_hash}
                logger.critical("halted: the ledger named blobs that are on no disk", extra=fields)
            return

    async def _check_snapshots(self, version: int, snapshots: set[tuple[int, str]]) -> None:
        """Raise UnavailableError if a rewind to `version` deletes a complete version's snapshot, or all of them."""
        later_snapshots = sorted(item for item in snapshots if item[0] > version)
        deletes_all = len(later_snapshots) == len(snapshots) > 1
        for snapshot_version, name in later_snapshots:
            if deletes_all or await self._read_complete_manifest(name) is not None:
                raise UnavailableError(
                    f"a manifest or record after version {version} is on no disk, but version {snapshot_version} has a "
                    "snapshot. Restore blobs/chain and blobs/packs from a backup, or remove the files of the later "
                    f"versions from snapshots/ at every replica to move the head back to version {version}"
                )

    async def _read_complete_manifest(self, manifest_hash: str) -> Manifest | None:
        """Return None if the manifest or its record is on no disk."""
        try:
            manifest = decode_object(await self._blobs.read_blob(BlobKind.CHAIN, manifest_hash), Manifest)
            await self._blobs.read_blob(BlobKind.CHAIN, manifest.record_hash)
        except BlobDestroyedError:
            return None
        return manifest

    async def _find_lost_version(self, last_version: int, manifest_hash: str) -> int | None:
        """Return the newest version up to `last_version` whose manifest or record is needed and on no disk."""
        for version in range(last_version, -1, -1)[:_CHECKED_VERSION_COUNT]:
            if (manifest := await self._read_complete_manifest(manifest_hash)) is None:
                return version
            # A peer may have to build its index, which takes the earlier records too.
            with contextlib.suppress(UnavailableError):
                if not self._peers.list_peers() and self._chain.get_hash(version) == manifest_hash:
                    break
            manifest_hash = manifest.parent or ""
        return None
