"""Division of a flat model into content-addressed chunks, and their lossless transfer encoding."""

import zlib

import numpy as np

from volary.codec.layout import FloatArray
from volary.protocol.chain import CHUNK_VALUE_COUNT, Snapshot
from volary.protocol.encoding import Buffer, compute_hash
from volary.protocol.errors import IntegrityError

COMPRESSION_FORMAT_VERSION = 1

_VERSION_PREFIX = bytes([COMPRESSION_FORMAT_VERSION])


def split_chunks(flat: FloatArray) -> list[memoryview]:
    """Return the little-endian bytes of each chunk. They are views of `flat` if it is contiguous float32."""
    values = np.ascontiguousarray(flat, "<f4")
    return [
        values[start : start + CHUNK_VALUE_COUNT].data.cast("B") for start in range(0, len(values), CHUNK_VALUE_COUNT)
    ]


def describe_snapshot(version: int, flat: FloatArray) -> Snapshot:
    return Snapshot(version, tuple(map(compute_hash, split_chunks(flat))))


def compress_chunk(chunk: Buffer) -> bytes:
    """Return the format version, a zlib stream of byte 3 of each value, and the planes of bytes 0, 1 and 2.

    Byte 3 holds the sign and the high exponent bits. The other bytes of trained values are incompressible.
    """
    planes = np.frombuffer(chunk, np.uint8).reshape(-1, 4).T
    compressor = zlib.compressobj(strategy=zlib.Z_HUFFMAN_ONLY)
    stream = compressor.compress(planes[3].tobytes()) + compressor.flush()
    return b"".join([_VERSION_PREFIX, stream, planes[:3].copy().data])


def decompress_chunk(data: Buffer) -> bytes:
    """Invert `compress_chunk`, or raise IntegrityError. The result has at most CHUNK_VALUE_COUNT values."""
    view = memoryview(data)
    if view[:1] != _VERSION_PREFIX:
        raise IntegrityError(f"chunk format version is {list(view[:1])}, expected {COMPRESSION_FORMAT_VERSION}")
    decompressor = zlib.decompressobj()
    try:
        high_plane = np.frombuffer(decompressor.decompress(view[1:], CHUNK_VALUE_COUNT), np.uint8)
    except zlib.error as error:
        raise IntegrityError(f"invalid compressed chunk: {error}") from error
    low_planes = np.frombuffer(decompressor.unused_data, np.uint8)
    if not decompressor.eof or len(low_planes) != 3 * len(high_plane):
        raise IntegrityError(f"compressed chunk of {len(view)} bytes is truncated or has excess data")
    return np.stack([*low_planes.reshape(3, -1), high_plane], axis=1).tobytes()
