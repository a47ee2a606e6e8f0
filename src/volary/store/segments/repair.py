"""Keeps every segment of the catalog, and its lookup index, intact on this replica."""

import asyncio
import functools
import math
import random
import time
from collections.abc import Callable
from typing import TypeVar

from volary.protocol.chain import Manifest
from volary.protocol.encoding import decode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.version_ranges import VersionRanges, count_versions, merge_ranges, subtract_ranges
from volary.store.segments import catalog as catalogs
from volary.store.segments.catalog import Catalog, Segment
from volary.store.segments.encoding import (
    MANIFEST_PART,
    SegmentManifests,
    decode_block,
    decode_manifests,
    describe_manifests,
    encode_block,
    encode_manifests,
)
from volary.store.segments.runs import Run
from volary.store.segments.store import SegmentStore
from volary.store.segments.writer import SegmentWriter

T = TypeVar("T")

LISTING_INTERVAL_SECONDS = 30.0
DAMAGE_PAUSE_SECONDS = 10.0
"""After a damaged file, so that an outage of the volume does not mark every file for repair."""
MIN_SCRUB_SECONDS = 86400.0
"""From the start of one pass to the next."""
_SEGMENTS_PER_MERGE = 64
"""During a long repair, so that a lookup reads few runs meanwhile."""
_RETRY_SECONDS = 0.2
"""After a segment that no replica serves."""


class SegmentRepair:
    def __init__(self, segments: SegmentStore, read_hot_blob: Callable[[str], bytes | None]) -> None:
        """`read_hot_blob` blocks. The hot copies of a segment remain until its file has been read back."""
        self._read_hot_blob = read_hot_blob
        self._segments = segments
        self._directory = segments.directory
        self._listing_time = self._scrub_time = -math.inf
        self._status_key: tuple[object, ...] = ()
        self._merged_key: tuple[object, ...] = ()
        self._missing_ordinals: list[int] = []
        self._unindexed_ordinals: list[int] = []

    def _update_status(self) -> None:
        """It is computed only after a change, since that takes time in proportion to the chain's age."""
        catalog, directory = self._segments.catalog, self._directory
        if (key := (catalog.last_version, directory.change_count)) != self._status_key:
            self._status_key = key
            self._missing_ordinals = [
                ordinal for ordinal, segment in enumerate(catalog.segments) if not directory.has_segment(segment)
            ]
            self._unindexed_ordinals = directory.select_runs(catalog.segments)[1]

    @property
    def is_complete(self) -> bool:
        self._update_status()
        return not self._missing_ordinals and not self._unindexed_ordinals

    def list_missing_versions(self) -> VersionRanges:
        """Nothing counts as missing before the directory is listed."""
        self._update_status()
        segments = self._segments.catalog.segments
        ordinals = self._missing_ordinals if self._directory.is_listed else ()
        return merge_ranges((segments[ordinal].first, segments[ordinal].last) for ordinal in ordinals)

    def count_unarchived_versions(self, head_version: int, lost_versions: VersionRanges) -> int:
        """As in `Inventory`."""
        hot_versions = subtract_ranges([(self._segments.catalog.last_version + 1, head_version)], lost_versions)
        count = count_versions(hot_versions) - 2 * catalogs.SEGMENT_VERSION_COUNT
        return count if 2 * count >= catalogs.SEGMENT_VERSION_COUNT else 0

    async def list_files_if_due(self) -> None:
        if time.monotonic() - self._listing_time > LISTING_INTERVAL_SECONDS:
            await self._directory.list_files()
            self._listing_time = time.monotonic()

    async def repair_segments(self) -> None:
        """Fetch and index what is missing, newest first. Raise the first error after the other repairs."""
        if not (catalog := self._segments.catalog).segments or not self._directory.is_listed:
            return
        for run in self._directory.list_damaged_runs():
            await self._directory.verify_run(run)
        self._update_status()
        missing, unindexed = set(self._missing_ordinals), set(self._unindexed_ordinals)
        errors: list[UnavailableError] = []
        for ordinal in sorted(missing | unindexed, reverse=True):
            try:
                await self._rewrite_segment(catalog, ordinal, ordinal in unindexed)
            except UnavailableError as error:
                errors.append(error)
                await asyncio.sleep(_RETRY_SECONDS)
            if ordinal % _SEGMENTS_PER_MERGE == 0:
                await self._directory.merge_runs(self._segments.catalog.segments)
        self._update_status()
        if self._merged_key != (key := self._status_key):
            await self._directory.merge_runs(self._segments.catalog.segments)
            self._merged_key = key
        if errors:
            raise errors[0]

    async def _rewrite_segment(self, catalog: Catalog, ordinal: int, needs_run: bool) -> None:
        segment = catalog.segments[ordinal]
        decode_part = functools.partial(decode_manifests, segment=segment)
        encode_part = functools.partial(self._encode_hot_manifests, segment)
        part, manifests = await self._read_part(segment, MANIFEST_PART, decode_part, encode_part)
        writer = SegmentWriter(self._directory, ordinal, manifests, part)
        for index in range(manifests.block_count):
            decode_records = functools.partial(decode_block, manifests=manifests, block_index=index)
            encode_records = functools.partial(self._encode_hot_block, manifests, index)
            await writer.add_block(*await self._read_part(segment, 1 + index, decode_records, encode_records))
        await writer.write_files(not self._directory.has_segment(segment), needs_run)

    async def _read_part(
        self, segment: Segment, index: int, decode_part: Callable[[bytes], T], encode_part: Callable[[], bytes | None]
    ) -> tuple[bytes, T]:
        """Use the local file if the part is intact there, otherwise any peer, and otherwise the hot copies."""
        try:
            return await self._segments.read_part(segment, index, decode_part)
        except UnavailableError:
            if (part := await asyncio.to_thread(encode_part)) is None:
                raise
            return part, await asyncio.to_thread(decode_part, part)

    def _encode_hot_manifests(self, segment: Segment) -> bytes | None:
        name: str | None = segment.hash
        encoded = []
        while name and name != segment.parent:
            if (data := self._read_hot_blob(name)) is None:
                return None
            encoded.append(data)
            name = decode_object(data, Manifest).parent
        return encode_manifests(describe_manifests(encoded[::-1]))

    def _encode_hot_block(self, manifests: SegmentManifests, index: int) -> bytes | None:
        names = [manifests.record_hashes[position] for position in manifests.list_positions(index)]
        records = list(filter(None, map(self._read_hot_blob, names)))
        return encode_block(records) if len(records) == len(names) else None

    async def scrub_archive(self) -> None:
        """Read every file at a bounded rate. The order is random, so frequent restarts neglect none."""
        catalog, directory = self._segments.catalog, self._directory
        if not directory.is_listed or time.monotonic() - self._scrub_time < MIN_SCRUB_SECONDS:
            return
        self._scrub_time = time.monotonic()
        files: list[Segment | Run] = [*catalog.segments, *directory.select_runs(catalog.segments)[0]]
        for file in random.sample(files, len(files)):
            if isinstance(file, Run):
                is_intact = not directory.has_run(file) or await directory.verify_run(file)
            else:
                is_intact = not directory.has_segment(file) or await directory.verify_segment(file)
            if not is_intact:
                await asyncio.sleep(DAMAGE_PAUSE_SECONDS)
