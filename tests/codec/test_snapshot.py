import zlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from volary.codec.snapshot import compress_chunk, decompress_chunk
from volary.protocol.chain import CHUNK_VALUE_COUNT
from volary.protocol.errors import IntegrityError

CHUNK = np.random.default_rng(0).standard_normal(CHUNK_VALUE_COUNT, np.float32).tobytes()


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(0, 2**32 - 1), max_size=64))
def test_compression_preserves_every_bit_pattern(bit_patterns):
    chunk = np.array(bit_patterns, "<u4").tobytes()
    assert decompress_chunk(compress_chunk(chunk)) == chunk


def test_full_chunk_of_normal_values_shrinks():
    compressed = compress_chunk(CHUNK)
    assert len(compressed) < 0.85 * len(CHUNK)
    assert decompress_chunk(compressed) == CHUNK


@pytest.mark.parametrize(
    "corrupt_data",
    [
        lambda data: b"",
        lambda data: b"\x02" + data[1:],
        lambda data: data[:100],
        lambda data: data[:-3],
        lambda data: data + bytes(3),
        lambda data: data[:1] + bytes(8) + data[9:],
        lambda data: data[:1] + zlib.compress(bytes(2 * CHUNK_VALUE_COUNT)) + bytes(6 * CHUNK_VALUE_COUNT),
    ],
    ids=["empty", "version", "truncated_stream", "truncated_planes", "excess", "invalid_stream", "oversized"],
)
def test_invalid_compressed_chunk_is_refused(corrupt_data):
    with pytest.raises(IntegrityError):
        decompress_chunk(corrupt_data(compress_chunk(CHUNK)))
