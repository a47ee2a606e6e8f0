"""A segment's file: a header with the size and the checksum of each part, and then the parts. Every call blocks.

Damage to one part leaves the others readable, so copies that are damaged in different parts repair each other.
"""

import struct
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

from blake3 import blake3

from volary.files import is_data_lost, open_file_atomically
from volary.protocol.errors import IntegrityError
from volary.store.segments.catalog import Segment
from volary.store.segments.encoding import MANIFEST_PART, decode_manifests

ARCHIVE_DIRECTORY_NAME = "archive"
"""In a data directory or a backup."""

_FORMAT_VERSION = 1
_HEADER = struct.Struct("<BB")
"""The format version and the number of parts."""
_PART_ENTRY = struct.Struct("<QI16s")
"""The offset, the size and the checksum."""


def _compute_checksum(part: bytes) -> bytes:
    return blake3(part).digest(16)


def write_segment_file(path: Path, parts: Sequence[bytes]) -> None:
    offset = _HEADER.size + len(parts) * _PART_ENTRY.size
    with open_file_atomically(path) as file:
        file.write(_HEADER.pack(_FORMAT_VERSION, len(parts)))
        for part in parts:
            file.write(_PART_ENTRY.pack(offset, len(part), _compute_checksum(part)))
            offset += len(part)
        file.writelines(parts)


def read_file_range(file: BinaryIO, offset: int, size: int) -> bytes:
    """Raise IntegrityError unless the file has those bytes."""
    if size < 0 or offset + size > file.seek(0, 2):
        raise IntegrityError(f"{file.name} has no {size} bytes at offset {offset}")
    file.seek(offset)
    return file.read(size)


def read_part(path: Path, index: int) -> bytes:
    """Raise IntegrityError unless the part exists and matches its checksum."""
    with open(path, "rb") as file:
        format_version, part_count = _HEADER.unpack(read_file_range(file, 0, _HEADER.size))
        if format_version != _FORMAT_VERSION or index >= part_count:
            raise IntegrityError(f"{path} has no part {index} in format version {_FORMAT_VERSION}")
        entry = read_file_range(file, _HEADER.size + index * _PART_ENTRY.size, _PART_ENTRY.size)
        offset, size, checksum = _PART_ENTRY.unpack(entry)
        if _compute_checksum(part := read_file_range(file, offset, size)) != checksum:
            raise IntegrityError(f"part {index} of {path} does not match its checksum")
        return part


def iterate_parts(path: Path, segment: Segment) -> Iterator[bytes]:
    """Raise IntegrityError at the first damaged part. Records are checked only against the file's checksums."""
    yield (part := read_part(path, MANIFEST_PART))
    for block_index in range(decode_manifests(part, segment).block_count):
        yield read_part(path, 1 + block_index)


def is_segment_intact(path: Path, segment: Segment) -> bool:
    """Read the whole file, as `iterate_parts` does."""
    try:
        return all(iterate_parts(path, segment))
    except (IntegrityError, OSError) as error:
        if isinstance(error, OSError) and not is_data_lost(error):
            raise
        return False
