"""Division of a flat model into content-addressed chunks."""

import numpy as np

from volary.codec.layout import FloatArray
from volary.protocol.chain import CHUNK_VALUE_COUNT, Snapshot
from volary.protocol.encoding import compute_hash


def split_chunks(flat: FloatArray) -> list[memoryview]:
    """Return the little-endian bytes of each chunk. They are views of `flat` if it is contiguous float32."""
    values = np.ascontiguousarray(flat, "<f4")
    return [
        values[start : start + CHUNK_VALUE_COUNT].data.cast("B") for start in range(0, len(values), CHUNK_VALUE_COUNT)
    ]


def describe_snapshot(version: int, flat: FloatArray) -> Snapshot:
    return Snapshot(version, tuple(map(compute_hash, split_chunks(flat))))
