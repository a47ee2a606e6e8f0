"""Moves old versions from the hot set into segments.

Invariant: a replica deletes a hot manifest or record only after a quorum has signed a checkpoint that covers it, and
it has read its own durable segment with it back. So archiving never lowers the number of copies, and a replica with an
empty disk can start from the checkpoint. Each step is repeated after a crash, and derives its work from the files.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence

from volary.concurrency import RETRYABLE_ERRORS
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
from volary.protocol.durability import VersionRange
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.roster import Signed
from volary.protocol.statements import CheckpointStatement
from volary.store.chain.index import ChainIndex
from volary.store.ledger.transactions import Ledger
from volary.store.peers.replication import ReplicatedBlobs
from volary.store.segments import catalog as catalogs
from volary.store.segments.catalog import Catalog, Segment
from volary.store.segments.encoding import describe_manifests, encode_block, encode_manifests
from volary.store.segments.repair import SegmentRepair
from volary.store.segments.writer import SegmentWriter

_MAX_UNCERTIFIED_COUNT = 64
"""Segments per checkpoint, of which there are several only while a backlog is archived."""
_SWEEP_INTERVAL_SECONDS = 3600.0
"""Besides after each checkpoint. A hot copy that was fetched from a peer's archive waits for it."""
_NAMES_PER_BATCH = 256


class Archiver:
    def __init__(
        self,
        ledger: Ledger,
        chain: ChainIndex,
        blobs: ReplicatedBlobs,
        repair: SegmentRepair,
        certify: Callable[[CheckpointStatement], Awaitable[Signed]],
        verify_head: Callable[[], Awaitable[None]],
        get_verified_hash: Callable[[int], str | None],
        list_retained_ranges: Callable[[], Sequence[VersionRange]],
        update_version_count: int,
    ) -> None:
        """The index keeps `list_retained_ranges`. The last `update_version_count` records stay hot."""
        self._ledger = ledger
        self._chain = chain
        self._segments = chain.segments
        self._blobs = blobs
        self._repair = repair
        self._certify = certify
        self._verify_head = verify_head
        self._get_verified_hash = get_verified_hash
        self._list_retained_ranges = list_retained_ranges
        self._update_version_count = update_version_count
        self._written_segments: list[Segment] = []
        """Durable here, and after the checkpoint."""
        self._certified_state: tuple[Signed | None, str] | None = None
        self._trimmed_version = -1
        self._swept_state, self._sweep_time = (-1, False), time.monotonic()

    def find_catalog(self, version: int) -> Catalog | None:
        """Return the catalog that this replica may sign for a checkpoint at `version`, or None if it has none yet."""
        catalog = Catalog((*self._segments.catalog.segments, *self._list_uncertified_segments()))
        if version > catalog.last_version:
            return None
        return Catalog(catalog.segments[: catalog.find_ordinal(version) + 1])

    def _list_uncertified_segments(self) -> list[Segment]:
        first_hot_version = self._chain.first_hot_version
        segments = [segment for segment in self._written_segments if segment.first >= first_hot_version]
        is_intact = all(map(self._segments.directory.has_segment, segments))
        if segments and not (is_intact and self._get_verified_hash(segments[-1].last) == segments[-1].hash):
            segments = []
        self._written_segments = segments
        return segments

    async def archive_versions(self) -> None:
        """Release 0.7.0 catches up from hot versions only, so nothing moves while the roster allows that release."""
        view = self._ledger.view
        if not view.roster.requires_certificates and not self._segments.catalog.segments:
            return
        await self._chain.catch_up()
        if view.head.version + 1 - self._chain.first_hot_version >= 2 * catalogs.SEGMENT_VERSION_COUNT:
            await self._verify_head()  # An idle store signs nothing that would do so.
        try:
            while len(self._list_uncertified_segments()) < _MAX_UNCERTIFIED_COUNT and (
                versions := self._find_due_versions()
            ):
                segment = await self._write_segment(*versions)
                self._written_segments.append(segment)
        except RETRYABLE_ERRORS:
            await self._certify_segments()
            raise
        await self._certify_segments()
        if self._segments.catalog.segments and self._find_due_versions() is None:
            await self._trim_hot_set(self._segments.catalog)

    async def _certify_segments(self) -> None:
        """A replica with an empty disk accepts only the current roster's signatures, so a change needs new ones."""
        catalog, view = self._segments.catalog, self._ledger.view
        if new_segments := self._list_uncertified_segments():
            catalog = Catalog((*catalog.segments, *new_segments))
        if catalog.segments and self._certified_state != (state := (catalog.certificate, view.roster_hash)):
            if self._segments.is_certified(catalog, view.control.epoch):
                self._certified_state = state
            else:
                certificate = await self._certify(catalog.create_statement(view.control.epoch))
                await self._segments.adopt_catalog(Catalog(catalog.segments, certificate))

    def _find_due_versions(self) -> VersionRange | None:
        segments, count = self._list_uncertified_segments(), catalogs.SEGMENT_VERSION_COUNT
        versions = self._chain.list_hot_versions(segments[-1].last + 1 if segments else 0, 2 * count)
        is_due = len(versions) == 2 * count and self._get_verified_hash(versions[-1])
        return (versions[0], versions[count - 1]) if is_due else None

    async def _write_segment(self, first: int, last: int) -> Segment:
        manifests = await asyncio.to_thread(describe_manifests, self._chain.get_manifests(first, last))
        ordinal = len(self._segments.catalog.segments) + len(self._list_uncertified_segments())
        writer = SegmentWriter(self._segments.directory, ordinal, manifests, encode_manifests(manifests))
        for block_index in range(manifests.block_count):
            names = [manifests.record_hashes[position] for position in manifests.list_positions(block_index)]
            records = await self._read_records(names)
            await writer.add_block(await asyncio.to_thread(encode_block, records), records)
        await writer.write_files()
        return manifests.segment

    async def _read_records(self, names: Sequence[str]) -> list[bytes]:
        """One call of a thread reads all local ones, since each call waits for the event loop."""
        directory = self._blobs.directory
        records = await asyncio.to_thread(lambda: [directory.read_blob(BlobKind.CHAIN, name) for name in names])
        return [record or await self._chain.read_blob(name) for name, record in zip(names, records, strict=True)]

    async def _trim_hot_set(self, catalog: Catalog) -> None:
        # A trainer reads the manifest of version 1 at its start.
        ranges = [*self._list_retained_ranges(), (1, 1)]
        await self._chain.delete_archived_manifests(ranges)
        if self._trimmed_version != catalog.last_version:
            await self._chain.delete_archived_outcomes()
            self._trimmed_version = catalog.last_version
        directory = self._segments.directory
        state = catalog.last_version, self._repair.is_complete
        is_due = state != self._swept_state or time.monotonic() - self._sweep_time > _SWEEP_INTERVAL_SECONDS
        if is_due and directory.is_listed:
            await self._delete_archived_blobs(catalog)
            self._swept_state, self._sweep_time = state, time.monotonic()
        await self._chain.load_manifests(ranges)

    async def _delete_archived_blobs(self, catalog: Catalog) -> None:
        directory, head_version = self._blobs.directory, self._ledger.view.head.version
        first_version = min(catalog.last_version, head_version - self._update_version_count) + 1
        manifests = [*self._chain.get_manifests(0, 0), *self._chain.get_manifests(first_version, head_version)]
        kept_names = {name for data in manifests for name in (compute_hash(data), _get_record_hash(data))}
        names = list(await self._blobs.list_file_names(BlobKind.CHAIN) - kept_names)
        verified: set[Segment] = set()
        for start in range(0, len(names), _NAMES_PER_BATCH):
            archived_names = await self._select_archived(catalog, names[start : start + _NAMES_PER_BATCH], verified)
            await asyncio.to_thread(directory.delete_archived_files, archived_names)
        for file in await asyncio.to_thread(directory.packs.list_files):
            packed_names = await asyncio.to_thread(directory.packs.list_blob_names, file)
            if archived_names := await self._select_archived(catalog, set(packed_names) - kept_names, verified):
                await asyncio.to_thread(directory.packs.delete_blobs, file, archived_names)

    async def _select_archived(self, catalog: Catalog, names: Iterable[str], verified: set[Segment]) -> set[str]:
        """Return the blobs that this replica's own segments hold. A sealed rollback's step needs its record."""
        archived_names = await self._segments.select_local_blobs(catalog, names, verified)
        rollback = self._ledger.view.seal.rollback
        return archived_names - {rollback.record_hash} if rollback else archived_names


def _get_record_hash(manifest: bytes) -> str:
    return decode_object(manifest, Manifest).record_hash
