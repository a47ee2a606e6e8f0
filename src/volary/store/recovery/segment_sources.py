"""Read-only access to the segments of data directories and backups. Every call blocks.

Invariant: every returned manifest and record matches the name of its segment. A part may come from any copy.
"""

import contextlib
import functools
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

from volary.files import create_directory, is_data_lost, list_files
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import IntegrityError
from volary.store.segments.catalog import Segment, parse_segment_name
from volary.store.segments.encoding import (
    BLOCK_VERSION_COUNT,
    MANIFEST_PART,
    SegmentManifests,
    decode_block,
    decode_manifests,
)
from volary.store.segments.files import ARCHIVE_DIRECTORY_NAME, read_part, write_segment_file

T = TypeVar("T")

_CACHED_ITEM_COUNT = 4


class SegmentSources:
    """Each method raises IntegrityError if no copy of a part that it needs is intact."""

    def __init__(
        self, directories: Sequence[Path], unreadable_paths: set[Path], archive_directory: Path | None = None
    ) -> None:
        """`archive_directory` is read too, since the link to it in a data directory may be lost or outdated."""
        self._unreadable_paths = unreadable_paths
        self.paths: defaultdict[Segment, list[Path]] = defaultdict(list)
        archives = [*(directory / ARCHIVE_DIRECTORY_NAME for directory in directories), archive_directory]
        for archive in {archive.resolve(): archive for archive in archives if archive}.values():
            for path in list_files(archive, "*.segment"):
                if segment := parse_segment_name(path.name):
                    self.paths[segment].append(path)
        self.by_hash = {segment.hash: segment for segment in self.paths}
        self._locations = {segment.hash: (segment, -1) for segment in self.paths}
        """The blobs that can be read by name. Memory would not hold those of every version."""
        self._registered_segments: set[Segment] = set()
        self.read_manifests = functools.lru_cache(_CACHED_ITEM_COUNT)(self._read_manifests)
        self._read_block = functools.lru_cache(_CACHED_ITEM_COUNT)(self._decode_block)

    def _read_part(self, segment: Segment, index: int, decode_part: Callable[[bytes], T]) -> tuple[bytes, T]:
        for path in self.paths[segment]:
            try:
                with contextlib.suppress(IntegrityError, FileNotFoundError):
                    return (part := read_part(path, index)), decode_part(part)
            except OSError as error:
                if not is_data_lost(error):
                    raise
                self._unreadable_paths.add(path)
        raise IntegrityError(f"no source has an intact part {index} of {self.paths[segment][0]}")

    def _read_manifests(self, segment: Segment) -> SegmentManifests:
        return self._read_part(segment, MANIFEST_PART, lambda part: decode_manifests(part, segment))[1]

    def _decode_block(self, segment: Segment, index: int) -> list[bytes]:
        manifests = self.read_manifests(segment)
        return self._read_part(segment, 1 + index, lambda part: decode_block(part, manifests, index))[1]

    def _read_record(self, segment: Segment, position: int) -> bytes:
        return self._read_block(segment, position // BLOCK_VERSION_COUNT)[position % BLOCK_VERSION_COUNT]

    def iterate_versions(self, segment: Segment) -> Iterator[tuple[int, bytes, bytes]]:
        """Yield each version with its manifest and its record."""
        manifests = self.read_manifests(segment)
        for position, (version, data) in enumerate(zip(manifests.versions, manifests.encoded, strict=True)):
            yield version, data, self._read_record(segment, position)

    def register_version(self, segment: Segment, position: int) -> str:
        """Let `read_blob` find the manifest and the record at `position`. Return the manifest's hash."""
        manifests = self.read_manifests(segment)
        name = compute_hash(manifests.encoded[position])
        self._locations[name] = self._locations[manifests.record_hashes[position]] = segment, position
        return name

    def register_ancestors(self, name: str) -> None:
        """If the manifest `name` is registered, register every version of its segment. It raises nothing."""
        with contextlib.suppress(IntegrityError, KeyError):
            manifests = self.read_manifests(segment := self._locations[name][0])
            if segment not in self._registered_segments:
                for position in range(len(manifests.encoded)):
                    self.register_version(segment, position)
                self._registered_segments.add(segment)

    def read_blob(self, name: str) -> bytes | None:
        """Return None if the blob is not registered or is damaged."""
        with contextlib.suppress(IntegrityError, KeyError):
            segment, position = self._locations[name]
            data = self.read_manifests(segment).encoded[position]
            return data if compute_hash(data) == name else self._read_record(segment, position)
        return None

    def copy_segment(self, segment: Segment, directory: Path, verifies_records: bool) -> None:
        """Without `verifies_records`, the records are checked only against the checksums of their file."""
        part, manifests = self._read_part(segment, MANIFEST_PART, lambda part: decode_manifests(part, segment))
        parts = [part]
        for index in range(manifests.block_count):
            decode_part = functools.partial(decode_block, manifests=manifests, block_index=index)
            parts.append(self._read_part(segment, 1 + index, decode_part if verifies_records else bytes)[0])
        create_directory((directory / ARCHIVE_DIRECTORY_NAME).resolve())
        write_segment_file(directory / ARCHIVE_DIRECTORY_NAME / segment.file_name, parts)
