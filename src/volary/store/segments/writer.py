"""Collects the parts of one segment, and writes its file and its run of the lookup index."""

import asyncio
import time
from collections.abc import Sequence

from volary.store.segments.directory import ArchiveDirectory
from volary.store.segments.encoding import SegmentManifests
from volary.store.segments.runs import Entries, Run, create_entries

PAUSE_FACTOR = 1.0
"""After each block, the writer pauses for this multiple of the time that the block took, since it shares the
interpreter and the link with commits."""


class SegmentWriter:
    def __init__(
        self, directory: ArchiveDirectory, ordinal: int, manifests: SegmentManifests, manifest_part: bytes
    ) -> None:
        self._directory = directory
        self._ordinal = ordinal
        self._manifests = manifests
        self._parts = [manifest_part]
        self._entries: list[Entries] = []
        self._start_time = time.monotonic()

    async def add_block(self, part: bytes, records: Sequence[bytes]) -> None:
        """`records` are the verified content of the next block, `part`."""
        versions = zip(self._manifests.list_positions(len(self._parts) - 1), records, strict=True)
        self._entries += await asyncio.to_thread(
            lambda: [create_entries(self._ordinal, self._manifests, *version) for version in versions]
        )
        self._parts.append(part)
        await asyncio.sleep(PAUSE_FACTOR * (time.monotonic() - self._start_time))
        self._start_time = time.monotonic()

    async def write_files(self, needs_segment: bool = True, needs_run: bool = True) -> None:
        segment = self._manifests.segment
        if needs_segment:
            await self._directory.write_segment(segment, self._parts)
        if needs_run:
            await self._directory.write_run(Run(self._ordinal, 1, segment.hash), self._entries)
