import tracemalloc

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.codec_reference import LAYOUT, decode_dense, decode_reference, generate_values
from volary.codec.layout import Layout
from volary.codec.selection import Segment, select_largest
from volary.codec.sparse import (
    apply_delta,
    count_entries,
    decode_sparse,
    encode_delta,
    encode_update,
    encode_with_feedback,
    get_max_entry_count,
    get_max_payload_size,
    validate_payload,
)
from volary.codec.state_blocks import encode_body, measure_body
from volary.protocol.errors import InputError, IntegrityError

SEEDED = settings(max_examples=60, deadline=None, derandomize=True, database=None)
DISTRIBUTIONS = {
    "gaussian": lambda rng, size: rng.standard_normal(size),
    "heavy_tailed": lambda rng, size: rng.standard_normal(size) * np.exp(3 * rng.standard_normal(size)),
    "ties": lambda rng, size: rng.integers(-2, 3, size),
    "ascending": lambda rng, size: np.arange(size),
    "rows": lambda rng, size: rng.standard_normal(size) * np.repeat(rng.random(size) < 0.01, 16)[:size],
    "periodic": lambda rng, size: rng.random(size) + 10 * (np.arange(size) % 17 == 0),
    "any_exponent": lambda rng, size: np.ldexp(rng.uniform(-1, 1, size), rng.integers(-150, 127, size)),
    "zero": lambda rng, size: np.zeros(size),
}


@st.composite
def draw_vectors(draw):
    sizes = draw(st.lists(st.sampled_from([1, 2, 30, 1023, 5000, 32768, 32769, 70_000]), min_size=1, max_size=3))
    layout = Layout((f"tensor{index}", (size,)) for index, size in enumerate(sizes))
    distribution = DISTRIBUTIONS[draw(st.sampled_from(sorted(DISTRIBUTIONS)))]
    return layout, distribution(np.random.default_rng(draw(st.integers(0, 999))), layout.size).astype(np.float32)


def rank_indices(values):
    order = np.argsort(-np.abs(values), kind="stable")
    return order[np.abs(values[order]) >= 2.0**-64]


def compute_relative_error(layout, payload, values):
    indices, decoded = decode_sparse(layout, payload)
    errors = values.astype(np.float64)
    errors[indices] -= decoded
    return np.linalg.norm(errors) / np.linalg.norm(values)


@SEEDED
@given(draw_vectors(), st.integers(1, 20_000))
def test_selection_equals_a_stable_sort(vector, limit):
    layout, values = vector
    selection = select_largest([Segment(values[part]) for part in layout.slices], limit)
    np.testing.assert_array_equal(selection.indices, np.sort(rank_indices(values)[:limit]))
    np.testing.assert_array_equal(selection.values, values[selection.indices])


@SEEDED
@given(draw_vectors())
def test_update_is_valid_and_carries_the_largest_values(vector):
    layout, values = vector
    payload = encode_update(layout, values)
    validate_payload(layout, payload)
    indices, decoded = decode_reference(layout, payload)
    candidates = rank_indices(values)[: get_max_entry_count(layout)]
    assert np.isin(indices, candidates).all()
    assert np.isin(candidates[:1], indices).all()
    np.testing.assert_allclose(decoded, np.clip(values[indices], -(2.0**32), 2.0**32), rtol=0.25)


@SEEDED
@given(draw_vectors(), st.booleans())
def test_feedback_equals_the_unfused_computation(vector, is_mapping):
    layout, step = vector
    base, residual = generate_values(layout.size, 1), generate_values(layout.size, 2) / 64
    parameters = base + step
    expected = np.float32(0.9) * residual + (parameters - base)
    payload = encode_with_feedback(layout, residual, layout.split(parameters) if is_mapping else parameters, base, 0.9)
    assert payload == encode_update(layout, expected)
    np.testing.assert_array_equal(residual, expected - decode_dense(layout, payload))


@SEEDED
@given(draw_vectors(), st.integers(0, 200) | st.integers(0, 100_000))
def test_delta_respects_its_budget_and_applies_exactly(vector, byte_budget):
    layout, values = vector
    delta = encode_delta(layout, values, byte_budget)
    assert len(delta) <= byte_budget
    model = generate_values(layout.size, 3)
    expected = model.copy()
    indices, decoded = decode_sparse(layout, delta)
    expected[indices] += decoded
    apply_delta(layout, model, delta)
    assert model.tobytes() == expected.tobytes()


@pytest.mark.parametrize("distribution", ["gaussian", "heavy_tailed", "ties", "ascending"])
@pytest.mark.parametrize("byte_budget", [1000, 5000, 20_000])
def test_delta_uses_its_budget(distribution, byte_budget):
    values = DISTRIBUTIONS[distribution](np.random.default_rng(0), LAYOUT.size)
    assert len(encode_delta(LAYOUT, values, byte_budget)) > 0.9 * byte_budget


def test_spare_budget_refines_the_values():
    values = generate_values(LAYOUT.size, 4)
    deltas = [encode_delta(LAYOUT, values, LAYOUT.size * bit_count // 8) for bit_count in (7, 10, 18)]
    assert [count_entries(LAYOUT, delta) for delta in deltas] == [LAYOUT.size] * 3
    np.testing.assert_array_less(
        [compute_relative_error(LAYOUT, delta, values) for delta in deltas], [0.15, 0.01, 1e-4]
    )


@pytest.mark.parametrize(("size", "max_error"), [(1, 1e-4), (30, 0.02), (4096, 0.04), (5000, 0.15)])
def test_small_model_is_sent_almost_whole(size, max_error):
    layout, values = Layout([("weight", (size,))]), np.random.default_rng(0).standard_normal(size)
    assert compute_relative_error(layout, encode_update(layout, values), values) < max_error


def test_repeated_feedback_sends_the_whole_vector():
    values = DISTRIBUTIONS["heavy_tailed"](np.random.default_rng(0), LAYOUT.size).astype(np.float32)
    residual, model = values.copy(), np.zeros_like(values)
    for _ in range(200):
        apply_delta(LAYOUT, model, encode_with_feedback(LAYOUT, residual))
    np.testing.assert_allclose(model, values, rtol=1e-5, atol=1e-7)


def test_decay_leaves_no_subnormal_residual():
    residual = np.full(LAYOUT.size, 2.0**-126, np.float32)
    encode_with_feedback(LAYOUT, residual, decay=0.5)
    assert not residual.any()


def test_size_of_a_50m_update_and_memory_of_its_encoding():
    layout = Layout([("weight", (50_000_000,))])
    parameters = np.tile(np.random.default_rng(0).standard_normal(1_000_000, np.float32), 50)
    residual, base = np.zeros((2, layout.size), np.float32)
    tracemalloc.start()
    payload = encode_with_feedback(layout, residual, {"weight": parameters}, base, 0.9)
    peak_size = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert count_entries(layout, payload) == 750_000
    assert len(payload) < 1_050_000
    assert get_max_payload_size(layout) < 1_200_000
    assert peak_size < parameters.nbytes / 10


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_non_finite_parameter_leaves_the_residual_unchanged(value):
    residual, parameters, base = (generate_values(LAYOUT.size, seed) for seed in range(3))
    parameters[-1] = value
    with pytest.raises(InputError, match="NaN"):
        encode_with_feedback(LAYOUT, residual, parameters, base, 0.9)
    np.testing.assert_array_equal(residual, generate_values(LAYOUT.size, 0))


@pytest.mark.parametrize(
    "array", [np.zeros(LAYOUT.size), np.zeros(LAYOUT.size - 1, np.float32), np.zeros(2 * LAYOUT.size, np.float32)[::2]]
)
def test_in_place_argument_must_be_contiguous_float32(array):
    with pytest.raises(InputError, match="float32"):
        encode_with_feedback(LAYOUT, array)
    with pytest.raises(InputError, match="float32"):
        apply_delta(LAYOUT, array, b"")


def test_truncated_delta_leaves_the_model_unchanged():
    model = np.zeros(LAYOUT.size, np.float32)
    with pytest.raises(IntegrityError):
        apply_delta(LAYOUT, model, encode_delta(LAYOUT, generate_values(LAYOUT.size, 0), 5000)[:-1])
    assert not model.any()


def test_largest_delta_keeps_the_largest_model_finite():
    model = np.full(LAYOUT.size, np.finfo(np.float32).max)
    apply_delta(LAYOUT, model, delta := encode_delta(LAYOUT, model, 10**6))
    assert (decode_sparse(LAYOUT, delta)[1] == 2.0**32).all()
    assert np.isfinite(model).all()


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
@pytest.mark.parametrize("entry_count", [0, 1, 500, LAYOUT.size])
def test_measured_size_is_that_of_the_encoding(distribution, entry_count):
    values = DISTRIBUTIONS[distribution](np.random.default_rng(0), LAYOUT.size).astype(np.float32)
    selection = select_largest([Segment(values)], entry_count)
    for precision in [(3, 5), (3, 6), (16, 6)]:
        assert measure_body(LAYOUT, selection, *precision) == len(encode_body(LAYOUT, selection, *precision))
