"""Omitting the unchanged values of lookup tables changes no byte of a step or of its exchanges."""

import math

import numpy as np
import pytest

from tests.support.codec_reference import generate_payload, mutate_payload
from tests.support.slices import SPARSE_LAYOUTS, generate_sparse_payload, retain_pieces, run_participants
from tests.support.steps import StepChain, name_trainers
from volary.aggregation.kernels import UpdateBatch, decode_delta
from volary.aggregation.matrices import round_operand
from volary.aggregation.shard import Shard
from volary.codec.slicing import get_slice_count
from volary.codec.sparse import decode_sparse, encode_update

TRAINER_COUNT = 12
EACH_LAYOUT = pytest.mark.parametrize("layout", SPARSE_LAYOUTS, ids=["one_slice", "four_slices"])


@EACH_LAYOUT
@pytest.mark.parametrize("seed", range(4))
def test_step_equals_that_of_whole_slices(layout, seed, monkeypatch):
    rng, slices = np.random.default_rng(seed), range(get_slice_count(layout))
    chain = StepChain(layout, name_trainers(TRAINER_COUNT), 3, delta_byte_budget=(3000, 200_000)[seed % 2])
    for version in range(4):
        payloads = [generate_sparse_payload(layout, rng) for _ in range(TRAINER_COUNT)]
        if version == 1:
            payloads[:3] = generate_payload(layout, rng), mutate_payload(payloads[1], rng), payloads[3]
        if version == 2:
            payloads[0] = encode_update(layout, np.arange(layout.size) < 40_000)
        inputs = chain.create_input(dict(enumerate(payloads)))
        participants = [(retain_pieces(inputs, slices, ["2"]), slices, 1 + seed)]
        results, log = run_participants(participants)
        with monkeypatch.context() as patch:
            patch.setattr(UpdateBatch, "compact_shard", lambda *_: None)
            expected, expected_log = run_participants(participants)
        assert results == expected
        assert log.partials == expected_log.partials
        assert chain.commit_input(inputs).any()


@EACH_LAYOUT
def test_compact_shard_is_small_and_holds_the_entries_of_the_delta(layout):
    rng = np.random.default_rng(0)
    delta, *payloads = (generate_sparse_payload(layout, rng) for _ in range(5))
    shard = Shard(layout, get_slice_count(layout))
    UpdateBatch(layout, payloads, shard=shard).compact_shard(delta)
    assert shard.size < 50_000
    values, (indices, entries) = np.zeros(shard.size, np.float32), decode_delta(shard, delta)
    values[indices] = entries
    actual = {}
    for model_slice, slice_values in zip(shard.slices, shard.split_values(values), strict=True):
        held = np.flatnonzero(slice_values).astype(np.uint32)
        actual |= dict(zip(model_slice.convert_to_flat(held), slice_values[held], strict=True))
    assert actual == dict(zip(*decode_sparse(layout, delta), strict=True))


@pytest.mark.parametrize("exponent", [-149, -130, 0, 100])
def test_tensors_are_measured_in_rounded_chunks(exponent):
    layout, rng = SPARSE_LAYOUTS[0], np.random.default_rng(0)
    values = np.ldexp(rng.standard_normal(layout.size), exponent + rng.integers(0, 20, layout.size)).astype(np.float32)
    values[layout.slices[-2]] = 0
    get_sums = Shard(layout, thread_count=2).submit_tensor_sums(values)
    for sums, part in zip(get_sums().T, layout.slices, strict=True):
        chunks = np.split(values[part], range(2**16, part.stop - part.start, 2**16))
        chunks = [np.abs(round_operand(chunk, len(chunk))) for chunk in chunks]
        assert sums.tolist() == [math.fsum(map(np.sum, chunks)), math.fsum(chunk @ chunk for chunk in chunks)]
