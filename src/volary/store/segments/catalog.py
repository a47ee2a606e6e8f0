"""Which segments hold the archived versions.

Invariant: a catalog covers versions 0 to `last_version` of one chain. A segment is named by the hash of its last
manifest, which covers every manifest and record in it, so a catalog suffices to verify data from any source.
"""

import bisect
import contextlib
import functools
import re
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from volary.files import append_checksum, read_file_if_readable, strip_checksum, write_file_atomically
from volary.protocol.encoding import Count, Hash, compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError
from volary.protocol.roster import Signed
from volary.protocol.statements import CheckpointStatement

SEGMENT_VERSION_COUNT = 1024
"""Numbers that a restore has skipped do not count. A segment is archived once as many versions follow it."""

_FILE_NAME = re.compile(r"(\d+)-(\d+)\.([0-9a-f]{64})?\.([0-9a-f]{64})\.segment")


class Segment(msgspec.Struct, frozen=True, array_like=True, gc=False):
    first: Count
    last: Count
    parent: Hash | None
    """That of version `first`."""
    hash: Hash
    """That of version `last`."""

    @property
    def file_name(self) -> str:
        return f"{self.first}-{self.last}.{self.parent or ''}.{self.hash}.segment"


def parse_segment_name(file_name: str) -> Segment | None:
    match = _FILE_NAME.fullmatch(file_name)
    return Segment(int(match[1]), int(match[2]), match[3], match[4]) if match else None


@dataclass(frozen=True)
class Catalog:
    segments: tuple[Segment, ...] = ()
    certificate: Signed | None = None
    """A quorum's `CheckpointStatement`. None if the catalog was derived from the names of the local files."""

    @property
    def last_version(self) -> int:
        return self.segments[-1].last if self.segments else -1

    @property
    def last_hash(self) -> str | None:
        return self.segments[-1].hash if self.segments else None

    @property
    def last_segment(self) -> Segment | None:
        return self.segments[-1] if self.segments else None

    @functools.cached_property
    def _hash(self) -> str:
        return compute_hash(encode_object(self.segments))

    def create_statement(self, epoch: int) -> CheckpointStatement:
        return CheckpointStatement(epoch, self.last_version, self.segments[-1].hash, self._hash)

    def find_ordinal(self, version: int) -> int:
        """Return the index of the first segment that ends at or after `version`, or the number of segments."""
        return bisect.bisect_left(self.segments, version, key=lambda segment: segment.last)

    def select_segments(self, first: int, last: int) -> tuple[Segment, ...]:
        """Return those that overlap versions `first` to `last`."""
        end = bisect.bisect_right(self.segments, last, key=lambda segment: segment.first)
        return self.segments[self.find_ordinal(first) : end] if first <= last else ()


def encode_catalog(catalog: Catalog) -> bytes:
    return append_checksum(encode_object((catalog.segments, catalog.certificate)))


def decode_catalog(data: bytes) -> Catalog:
    """Raise IntegrityError. The certificate is not verified."""
    if (content := strip_checksum(data)) is None:
        raise IntegrityError("the checkpoint does not match its checksum")
    return Catalog(*decode_object(content, tuple[tuple[Segment, ...], Signed | None]))


def load_catalog(path: Path) -> Catalog:
    """Return an empty catalog if the file is missing or damaged."""
    with contextlib.suppress(IntegrityError):
        return decode_catalog(read_file_if_readable(path) or b"")
    return Catalog()


def save_catalog(path: Path, catalog: Catalog) -> None:
    write_file_atomically(path, encode_catalog(catalog))


def derive_catalog(segments: Iterable[Segment], last_hash: str) -> Catalog | None:
    """Return the catalog that ends at the manifest `last_hash`, or None unless `segments` has every part of it."""
    by_hash = {segment.hash: segment for segment in segments}
    lineage = []
    name: str | None = last_hash
    while name is not None:
        if (segment := by_hash.pop(name, None)) is None:
            return None
        lineage.append(segment)
        name = segment.parent
    return Catalog(tuple(reversed(lineage)))
