from unittest import mock

import numpy as np
import pytest

from volary.aggregation import coordinates, kernels
from volary.codec.layout import BLOCK_SIZE, Layout
from volary.codec.sparse import apply_delta, encode_update

LAYOUT = Layout([("first", (3 * BLOCK_SIZE + 7,)), ("omitted", (500,)), ("last", (2 * BLOCK_SIZE,))])
IS_SELECTED = np.array([name != "omitted" for name in LAYOUT.names])
UPDATE_COUNT = 6


@pytest.mark.parametrize(("byzantine_count", "thread_count"), [(0, 1), (2, 3)])
def test_parts_hold_every_shared_coordinate_and_decode_each_entry_once(monkeypatch, byzantine_count, thread_count):
    rng, dense = np.random.default_rng(0), np.zeros((UPDATE_COUNT, LAYOUT.size), np.float32)
    is_used = rng.random(LAYOUT.size) < 0.05
    payloads = [encode_update(LAYOUT, is_used * rng.standard_normal(LAYOUT.size)) for _ in dense]
    for row, payload in zip(dense, payloads, strict=True):
        apply_delta(LAYOUT, row, payload)
    monkeypatch.setattr(coordinates, "_PART_ENTRY_COUNT", 7000)
    monkeypatch.setattr(coordinates, "_MAX_DENSE_VALUE_COUNT", 1000)
    (batch,) = kernels.UpdateBatch(LAYOUT, payloads, thread_count).slice_batches
    monkeypatch.setattr(batch, "decode_blocks", decoder := mock.Mock(wraps=batch.decode_blocks))
    parts = coordinates.map_coordinates(lambda *part: part, batch, IS_SELECTED, byzantine_count)
    is_expected = (np.count_nonzero(dense, axis=0) > byzantine_count) & np.repeat(IS_SELECTED, np.diff(LAYOUT.offsets))
    np.testing.assert_array_equal(np.concatenate([indices for indices, _ in parts]), np.flatnonzero(is_expected))
    np.testing.assert_array_equal(np.concatenate([values for _, values in parts]), dense[:, is_expected].T)
    assert (
        sum(len(call.args[0]) for call in decoder.call_args_list) <= LAYOUT.block_count < len(parts) * 3 / UPDATE_COUNT
    )
