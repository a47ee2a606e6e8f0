"""The archive's lookup index: sorted runs that map an update ID or a blob's hash to its version. Every call blocks.

A run covers 1, 8, 64, 512 or 4,096 consecutive segments, and eight runs merge into one of the next size. So a lookup
makes three reads in each of at most 28 runs, and in one more per 4 million versions, and holds nothing in memory.

An entry is a 64-bit integer: 42 bits of the name, 12 of the segment's ordinal and 10 of the version's position in it.
A file is the number of bucket bits, the offset of each bucket and of the end, and the buckets. A bucket is its entries
and a checksum.

Invariant: a lookup returns every entry that was written for its name, or raises IntegrityError.
"""

import itertools
import re
import struct
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO, TypeAlias

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from volary.files import open_file_atomically
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import IntegrityError
from volary.store.segments.catalog import Segment
from volary.store.segments.encoding import SegmentManifests
from volary.store.segments.files import read_file_range

Entries: TypeAlias = NDArray[np.uint64]

FANOUT = 8
RUN_SIZES = (4096, 512, 64, 8, 1)
"""In segments."""

_FILE_NAME = re.compile(r"(\d+)\+(\d+)\.([0-9a-f]{64})\.index")
_POSITION_BITS = 10
_LOCATION_BITS = 22
_ENTRY_TYPE = np.dtype("<u8")
_BUCKET_ENTRY_BITS = 9
_SLICE_ENTRY_BITS = 20
"""A merge or a scan holds about 2 to this power of entries at a time."""
_CHECKSUM_SIZE = 8
_HEADER = struct.Struct("<BB")
"""The format version and the number of bucket bits."""
_FORMAT_VERSION = 1


@dataclass(frozen=True)
class Run:
    start: int
    """The ordinal of its first segment, which is a multiple of `size`."""
    size: int
    last_hash: str
    """That of its last segment."""

    @classmethod
    def from_segments(cls, segments: Sequence[Segment], start: int, size: int) -> "Run":
        return cls(start, size, segments[start + size - 1].hash)

    @property
    def file_name(self) -> str:
        return f"{self.start}+{self.size}.{self.last_hash}.index"

    def list_children(self, segments: Sequence[Segment]) -> list["Run"]:
        size = self.size // FANOUT
        starts = range(self.start, self.start + self.size, size) if size else ()
        return [Run.from_segments(segments, start, size) for start in starts]


def list_merged_runs(segments: Sequence[Segment]) -> list[Run]:
    """Return the runs that cover `segments` once every merge is done, oldest first."""
    runs, start = [], 0
    for size in RUN_SIZES:
        while start + size <= len(segments):
            runs.append(Run.from_segments(segments, start, size))
            start += size
    return runs


def parse_run_name(file_name: str) -> Run | None:
    match = _FILE_NAME.fullmatch(file_name)
    return Run(int(match[1]), int(match[2]), match[3]) if match else None


class _Update(msgspec.Struct, array_like=True, gc=False):
    update_id: str


class _RecordIds(msgspec.Struct):
    merged: list[_Update] = []
    rejected: list[_Update] = []


def _get_key(name: str) -> int:
    return int(name[:11], 16) >> 2 << _LOCATION_BITS


def create_entries(ordinal: int, manifests: SegmentManifests, position: int, record: bytes) -> Entries:
    """Return those of one version: for its manifest, its record and each of its updates."""
    ids = decode_object(record, _RecordIds)
    names = [update.update_id for update in (*ids.merged, *ids.rejected)]
    names += [compute_hash(manifests.encoded[position]), manifests.record_hashes[position]]
    location = (ordinal % RUN_SIZES[0]) << _POSITION_BITS | position
    return np.array(list(map(_get_key, names)), _ENTRY_TYPE) | np.uint64(location)


def _compute_checksum(run_name: str, bucket_bits: int, bucket: int, data: bytes | memoryview) -> bytes:
    """It covers the bucket's identity, so a damaged offset cannot select another bucket."""
    return blake3(f"{run_name} {bucket_bits} {bucket}".encode()).update(data).digest(_CHECKSUM_SIZE)


def _count_bucket_bits(entry_count: int) -> int:
    return max(0, entry_count.bit_length() - _BUCKET_ENTRY_BITS)


def _write_buckets(path: Path, bucket_bits: int, slice_bits: int, slices: Iterable[Entries]) -> None:
    """`slices` has the sorted entries for each value of the top `slice_bits` bits."""
    bucket_count = 2 ** (bucket_bits - slice_bits)
    with open_file_atomically(path) as file:
        file.write(_HEADER.pack(_FORMAT_VERSION, bucket_bits))
        offset = _HEADER.size + _ENTRY_TYPE.itemsize * (2**bucket_bits + 1)
        for first_bucket, entries in zip(range(0, 2**bucket_bits, bucket_count), slices, strict=True):
            buckets = range(first_bucket, first_bucket + bucket_count)
            bounds = np.array([bucket << (64 - bucket_bits) for bucket in buckets], _ENTRY_TYPE)
            indices, offsets = [*np.searchsorted(entries, bounds).tolist(), len(entries)], [offset]
            file.seek(offset)
            for bucket, (start, end) in zip(buckets, itertools.pairwise(indices), strict=True):
                data = entries[start:end].tobytes()
                offset += file.write(data + _compute_checksum(path.name, bucket_bits, bucket, data))
                offsets.append(offset)
            file.seek(_HEADER.size + _ENTRY_TYPE.itemsize * first_bucket)
            file.write(np.array(offsets, _ENTRY_TYPE).tobytes())


def write_run(path: Path, entries: Sequence[Entries]) -> None:
    sorted_entries = np.sort(np.concatenate(entries))
    _write_buckets(path, _count_bucket_bits(len(sorted_entries)), 0, [sorted_entries])


def _read_entries(file: BinaryIO, low: int, high: int) -> Entries:
    """Return those from `low` to `high`, inclusive."""
    format_version, bucket_bits = _HEADER.unpack(read_file_range(file, 0, _HEADER.size))
    if format_version != _FORMAT_VERSION or bucket_bits > 64 - _LOCATION_BITS:
        raise IntegrityError(f"{file.name} has an invalid header")
    buckets = range(low >> (64 - bucket_bits), (high >> (64 - bucket_bits)) + 1)
    size = _ENTRY_TYPE.itemsize
    table = read_file_range(file, _HEADER.size + size * buckets.start, size * (len(buckets) + 1))
    offsets = np.frombuffer(table, _ENTRY_TYPE).tolist()
    content, run_name, pages = memoryview(read_file_range(file, offsets[0], offsets[-1] - offsets[0])), file.name, []
    for bucket, (start, end) in zip(buckets, itertools.pairwise(offsets), strict=True):
        page = content[start - offsets[0] : end - offsets[0]]
        pages.append(page[:-_CHECKSUM_SIZE])
        if page[-_CHECKSUM_SIZE:] != _compute_checksum(run_name.rpartition("/")[2], bucket_bits, bucket, pages[-1]):
            raise IntegrityError(f"bucket {bucket} of {run_name} does not match its checksum")
    entries = np.frombuffer(b"".join(pages), _ENTRY_TYPE)
    return entries[(entries >= low) & (entries <= high)]


def find_locations(directory: Path, run: Run, name: str) -> list[tuple[int, int]]:
    """Return the segment's ordinal and the position in it of each version that may have `name`."""
    key, first_ordinal = _get_key(name), run.start - run.start % RUN_SIZES[0]
    with open(directory / run.file_name, "rb") as file:
        locations = (_read_entries(file, key, key + 2**_LOCATION_BITS - 1) - np.uint64(key)).tolist()
    return [(first_ordinal + (location >> _POSITION_BITS), location % 2**_POSITION_BITS) for location in locations]


def _iterate_slices(path: Path, slice_bits: int) -> Iterator[Entries]:
    width = 2 ** (64 - slice_bits)
    for low in range(0, 2**64, width):
        with open(path, "rb") as file:
            yield _read_entries(file, low, low + width - 1)


def _estimate_entry_count(paths: Iterable[Path]) -> int:
    return sum(path.stat().st_size for path in paths) // _ENTRY_TYPE.itemsize


def iterate_entries(path: Path) -> Iterator[Entries]:
    """Read and verify a whole run, in slices."""
    return _iterate_slices(path, max(0, _estimate_entry_count([path]).bit_length() - _SLICE_ENTRY_BITS))


def merge_runs(path: Path, child_paths: Sequence[Path], check_running: Callable[[], None]) -> None:
    """`check_running` is called for each slice, and may raise to abandon the merge."""
    entry_count = _estimate_entry_count(child_paths)
    slice_bits = max(0, entry_count.bit_length() - _SLICE_ENTRY_BITS)

    def merge_slices() -> Iterator[Entries]:
        for slices in zip(*(_iterate_slices(child, slice_bits) for child in child_paths), strict=True):
            check_running()
            yield np.sort(np.concatenate(slices))

    _write_buckets(path, _count_bucket_bits(entry_count), slice_bits, merge_slices())
