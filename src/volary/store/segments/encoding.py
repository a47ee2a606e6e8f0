"""The parts of a segment. No I/O.

Part 0 holds the manifests, and each further part the records of BLOCK_VERSION_COUNT versions. A part is one Zstandard
frame. Its bytes may differ between replicas.

Invariant: decoding returns exactly the bytes that the chain's hashes name, or raises IntegrityError.
"""

import contextlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Annotated, Any

import msgspec
import numpy as np
import zstandard

from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError
from volary.store.segments import catalog as catalogs
from volary.store.segments.catalog import Segment

BLOCK_VERSION_COUNT = 32
MANIFEST_PART = 0

MAX_RECORD_BYTES = 4 * 2**20
"""Of a record that another member sends. One with an update of each of 10,000 trainers has under 3 MB."""

_MAX_PART_BYTES = 2**30
"""After decompression."""
_MAX_FRAME_OVERHEAD = 2**12
_COMPRESSION = zstandard.ZstdCompressionParameters.from_level(6, window_log=23)
"""The window spans several records, so a row of the rule's state that a version leaves unchanged costs nothing."""
_Items = Annotated[list[memoryview], msgspec.Meta(max_length=2**16)]
_OUTCOME_FIELDS = ("merged", "rejected")
_ID_BYTES = 32
_FLOAT_COLUMN_CODE = 1
_MALFORMED_ERRORS = (msgspec.DecodeError, LookupError, TypeError, ValueError, AttributeError, RecursionError)


def count_segment_blocks() -> int:
    return -(-catalogs.SEGMENT_VERSION_COUNT // BLOCK_VERSION_COUNT)


@dataclass(frozen=True)
class SegmentManifests:
    """The verified manifests of one segment, oldest first."""

    segment: Segment
    encoded: Sequence[bytes]
    versions: Sequence[int]
    record_hashes: Sequence[str]

    @property
    def block_count(self) -> int:
        return -(-len(self.encoded) // BLOCK_VERSION_COUNT)

    def list_positions(self, block_index: int) -> range:
        return range(len(self.encoded))[block_index * BLOCK_VERSION_COUNT :][:BLOCK_VERSION_COUNT]


def describe_manifests(encoded: Sequence[bytes]) -> SegmentManifests:
    """Raise IntegrityError unless each of `encoded` is the parent of the next."""
    manifests, hashes = [decode_object(data, Manifest) for data in encoded], list(map(compute_hash, encoded))
    if not manifests or [manifest.parent for manifest in manifests[1:]] != hashes[:-1]:
        raise IntegrityError("the manifests of the segment do not form a chain")
    segment = Segment(manifests[0].version, manifests[-1].version, manifests[0].parent, hashes[-1])
    versions = [manifest.version for manifest in manifests]
    return SegmentManifests(segment, encoded, versions, [manifest.record_hash for manifest in manifests])


def encode_manifests(manifests: SegmentManifests) -> bytes:
    return _compress_items(manifests.encoded)


def decode_manifests(part: bytes, segment: Segment) -> SegmentManifests:
    manifests = describe_manifests(list(map(bytes, decompress_items(part))))
    if manifests.segment != segment:
        raise IntegrityError(f"the manifests are not those of {segment.file_name}")
    return manifests


def encode_block(records: Sequence[bytes]) -> bytes:
    return _compress_items(list(map(_pack_record, records)))


def decode_block(part: bytes, manifests: SegmentManifests, block_index: int) -> list[bytes]:
    items = decompress_items(part)
    return [decode_record(items, manifests, position) for position in manifests.list_positions(block_index)]


def decode_record(items: Sequence[memoryview], manifests: SegmentManifests, position: int) -> bytes:
    """Return the record at `position` of the segment. `items` is its decompressed block."""
    index = position % BLOCK_VERSION_COUNT
    if index >= len(items) or compute_hash(record := _unpack_record(items[index])) != manifests.record_hashes[position]:
        raise IntegrityError(f"the record of version {manifests.versions[position]} does not match its hash")
    return record


def unpack_block(part: bytes) -> list[bytes]:
    """Return the records of a block from another member, which the caller must verify."""
    return list(map(_unpack_record, decompress_received_items(part, BLOCK_VERSION_COUNT)))


def decompress_received_items(part: bytes, max_count: int) -> list[memoryview]:
    """Like `decompress_items`, with limits on the memory of its decoding and on the disk space of its copy."""
    items = decompress_items(part, BLOCK_VERSION_COUNT * MAX_RECORD_BYTES + _MAX_FRAME_OVERHEAD)
    sizes = list(map(len, items))
    if len(items) > max_count or max(sizes, default=0) > MAX_RECORD_BYTES:
        raise IntegrityError(f"a part of a segment exceeds {max_count} items or {MAX_RECORD_BYTES} bytes per item")
    if len(part) > 2 * sum(sizes) + _MAX_FRAME_OVERHEAD:
        raise IntegrityError(f"a part of a segment has {len(part)} bytes for {sum(sizes)} bytes of content")
    return items


def _compress_items(items: Sequence[bytes]) -> bytes:
    return zstandard.ZstdCompressor(compression_params=_COMPRESSION).compress(encode_object(items))


def decompress_items(part: bytes, max_size: int = _MAX_PART_BYTES) -> list[memoryview]:
    try:
        if not 0 < (size := zstandard.frame_content_size(part)) <= max_size:
            raise IntegrityError(f"a part of a segment has {size} bytes, the limit is {max_size}")
        return decode_object(zstandard.decompress(part), _Items)
    except zstandard.ZstdError as error:
        raise IntegrityError(f"a part of a segment is malformed: {error}") from error


def _pack_record(record: bytes) -> bytes:
    """Return a zero byte and the record's fields with the outcomes in columns, or `record` if that is not reversible.

    The fields are decoded without a schema, so those of any release are kept.
    """
    with contextlib.suppress(*_MALFORMED_ERRORS, IntegrityError):
        fields = msgspec.msgpack.decode(memoryview(record)[1:])
        for name in _OUTCOME_FIELDS:
            if fields[name]:
                update_ids, *columns = zip(*fields[name], strict=True)
                fields[name] = [bytes.fromhex("".join(update_ids)), *map(_pack_column, columns)]
        if fields.get("scales"):
            fields["scales"] = _pack_column(fields["scales"])
        if _unpack_record(packed := b"\0" + record[:1] + msgspec.msgpack.encode(fields)) == record:
            return packed
    return record


def _unpack_record(packed: bytes | memoryview) -> bytes:
    try:
        if packed[0]:
            return bytes(packed)
        fields = _COLUMN_DECODER.decode(packed[2:])
        for name in _OUTCOME_FIELDS:
            if fields[name]:
                id_bytes, *columns = fields[name]
                fields[name] = list(zip(id_bytes.hex(" ", _ID_BYTES).split(), *columns, strict=True))
        return bytes(packed[1:2]) + msgspec.msgpack.encode(fields)
    except _MALFORMED_ERRORS as error:
        raise IntegrityError(f"an archived record is malformed: {error}") from error


def _pack_column(values: Sequence[Any]) -> object:
    """Group the bytes of floats by significance, since their exponents repeat."""
    if not isinstance(values[0], float):
        return values
    return msgspec.msgpack.Ext(_FLOAT_COLUMN_CODE, np.array(values, "<f8").view(np.uint8).reshape(-1, 8).T.tobytes())


def _unpack_floats(code: int, data: memoryview) -> object:
    return np.frombuffer(np.frombuffer(data, np.uint8).reshape(8, -1).T.tobytes(), "<f8").tolist()


_COLUMN_DECODER = msgspec.msgpack.Decoder(ext_hook=_unpack_floats)
