import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.codec_reference import (
    LAYOUT,
    MAX_MAGNITUDE_BITS,
    Block,
    decode_dense,
    generate_payload,
    generate_values,
    pack_payload,
)
from volary.aggregation.kernels import UpdateBatch
from volary.codec.layout import Layout
from volary.codec.sparse import encode_update
from volary.protocol.encoding import compute_hash

SEEDED = settings(max_examples=25, deadline=None, derandomize=True, database=None)
UPDATE_COUNT = 9
TABLE_SHAPE = (UPDATE_COUNT, len(LAYOUT.names))


def create_payloads(layout=LAYOUT):
    """Return updates that share a direction and differ in norm."""
    common = generate_values(layout.size, 99, octave_count=40)
    vectors = [(common + generate_values(layout.size, seed, 40)) * 2**seed for seed in range(UPDATE_COUNT)]
    return [encode_update(layout, vector) for vector in vectors]


def expand_table(table):
    return np.repeat(table, np.diff(LAYOUT.offsets), axis=-1)


def transform_updates(payloads, scales, limits):
    updates = np.array([decode_dense(LAYOUT, payload) for payload in payloads], np.float64)
    return expand_table(scales) * np.clip(updates, -expand_table(limits), expand_table(limits))


def draw_transform(seed):
    """Return a batch of payloads over the format's whole range, and scales and limits of which some are zero."""
    rng = np.random.default_rng(seed)
    payloads = [generate_payload(LAYOUT, rng) for _ in range(UPDATE_COUNT)]
    batch = UpdateBatch(LAYOUT, payloads)
    maxima = batch.statistics.max_magnitudes
    limits = np.where(maxima > 2.0**-60, maxima * rng.choice([0, 0.1, 0.9, 2], TABLE_SHAPE), np.inf)
    scales = rng.choice([0, 0.3, 1, 5], TABLE_SHAPE) / np.where(maxima > 0, maxima, 1)
    return payloads, batch, scales, limits


def compute_results(payloads, thread_count):
    batch = UpdateBatch(LAYOUT, payloads, thread_count)
    (sketches,) = batch.compute_sketches(b"seed", 0.7, 30.0)
    merged = batch.merge(np.arange(UPDATE_COUNT) / UPDATE_COUNT, 0.7, 30.0, 1.5, 20.0)
    results = (*batch.statistics, *batch.compute_statistics(30.0), sketches.compute_products(sketches), merged)
    return b"".join(result.tobytes() for result in results)


@SEEDED
@given(st.integers(0, 10**6))
def test_statistics_match_the_dense_computation(seed):
    payloads, batch, _, limits = draw_transform(seed)
    for statistics, applied_limits in ((batch.statistics, np.inf), (batch.compute_statistics(limits), limits)):
        updates = transform_updates(payloads, np.ones(TABLE_SHAPE), np.broadcast_to(applied_limits, TABLE_SHAPE))
        tensors = [np.abs(updates[:, part]).T for part in LAYOUT.slices]
        np.testing.assert_allclose(statistics.squared_norms.T, [(part**2).sum(0) for part in tensors], rtol=1e-4)
        np.testing.assert_allclose(statistics.absolute_sums.T, [part.sum(0) for part in tensors], rtol=3e-4)
        np.testing.assert_allclose(statistics.max_magnitudes.T, [part.max(0, initial=0) for part in tensors], rtol=1e-7)
        np.testing.assert_array_equal(statistics.entry_counts.T, [(part > 0).sum(0) for part in tensors])


@SEEDED
@given(st.integers(0, 10**6), st.sampled_from([0, 0.01, 1]))
def test_merge_matches_the_dense_computation(seed, full_magnitude):
    payloads, batch, scales, limits = draw_transform(seed)
    rng = np.random.default_rng(seed)
    weights, floors = rng.choice([0, 0.2, 1], UPDATE_COUNT), rng.uniform(0.1, 2, TABLE_SHAPE[1])
    updates = transform_updates(payloads, scales, limits)
    shares = np.minimum(1, np.abs(updates) / full_magnitude) if full_magnitude else updates != 0
    expected = weights @ updates / np.maximum(expand_table(floors), weights @ shares)
    merged = batch.merge(weights, scales, limits, floors, full_magnitude)
    np.testing.assert_allclose(merged, expected, rtol=1e-5, atol=2e-6)


def test_negligible_values_do_not_dilute_a_coordinate():
    honest, negligible = (encode_update(LAYOUT, np.eye(1, LAYOUT.size)[0] * value) for value in (1, 1e-6))
    batch = UpdateBatch(LAYOUT, [honest] * 10 + [negligible] * 90)
    assert batch.merge(np.ones(100), full_magnitudes=0.5)[0] == pytest.approx(1, rel=1e-4)
    assert batch.merge(np.ones(100))[0] == pytest.approx(0.1, rel=1e-4)


def test_ten_thousand_largest_values_do_not_overflow():
    payload = pack_payload(LAYOUT, [Block(0, [5, 6], [0, 1], top=MAX_MAGNITUDE_BITS)])
    batch = UpdateBatch(LAYOUT, [payload] * 10_000)
    np.testing.assert_allclose(batch.merge(np.ones(10_000))[4:8], [0, 2**32, -(2**32), 0], rtol=1e-6)
    assert np.isfinite(batch.merge(np.ones(10_000), np.inf, contributor_floor=0, full_magnitudes=np.inf)).all()


@pytest.mark.parametrize("width", [1024, 8192])
def test_sketches_estimate_cosines_within_their_standard_error(width):
    payloads = create_payloads()
    scales, limits = np.random.default_rng(0).uniform(0.5, 2, TABLE_SHAPE), np.full(TABLE_SHAPE, 20.0)
    updates = transform_updates(payloads, scales, limits)
    (sketches,) = UpdateBatch(LAYOUT, payloads).compute_sketches(b"seed", scales, limits, width)
    norms = np.linalg.norm(updates, axis=1)
    cosine_errors = (sketches.compute_products(sketches) - updates @ updates.T) / np.outer(norms, norms)
    assert np.sqrt(np.mean(cosine_errors**2)) < 2 / np.sqrt(width)


def test_several_seeds_give_the_sketches_of_separate_calls():
    batch, seeds, widths = UpdateBatch(LAYOUT, create_payloads()), [b"a", b"b", b"c"], [512, 65_536, 1]
    expected = [batch.compute_sketches(seed, width=width)[0] for seed, width in zip(seeds, widths, strict=True)]
    np.testing.assert_equal(batch.compute_sketches(seeds, width=widths), expected)


def test_sketches_of_a_small_model_have_no_collisions():
    layout = Layout([("weight", (29,)), ("bias", ())])
    payloads = create_payloads(layout)
    updates = np.array([decode_dense(layout, payload) for payload in payloads], np.float64)
    (sketches,) = UpdateBatch(layout, payloads).compute_sketches(b"seed")
    magnitudes = np.sort(np.abs(sketches.rows))[:, -layout.size :]
    np.testing.assert_allclose(magnitudes, np.sort(np.abs(updates)) / sketches.units[:, None], atol=0.51)
    np.testing.assert_allclose(sketches.compute_squared_norms(), (updates**2).sum(axis=1), rtol=1e-3)


@pytest.mark.parametrize("voter_count", [0, 1, 4, 21])
def test_products_of_sketches_are_exact(voter_count):
    (values,) = UpdateBatch(LAYOUT, create_payloads()).compute_sketches(b"seed")
    voters = values.select_rows(np.arange(voter_count) % UPDATE_COUNT)
    expected = (values.rows * values.units[:, None]) @ (voters.rows * voters.units[:, None]).T
    np.testing.assert_array_equal(values.compute_products(voters), expected)


def test_seed_changes_the_sketches():
    batch = UpdateBatch(LAYOUT, create_payloads())
    first, second = batch.compute_sketches([b"first", b"second"])
    assert (np.abs(first.compute_products(second).diagonal()) < 0.1 * first.compute_squared_norms()).all()


def test_invalid_payloads_act_as_zero_updates():
    valid, other, *_ = create_payloads()
    inflated_top = pack_payload(LAYOUT, [Block(0, [0], [62], value_width=6, top=MAX_MAGNITUDE_BITS)])
    batch = UpdateBatch(LAYOUT, [valid, b"", other[:-1], other[:-8] + bytes(8), b"\x02" + other[1:], inflated_top])
    assert batch.is_valid.tolist() == [True, False, False, False, False, False]
    assert not np.any([table[1:] for table in batch.statistics])
    assert not batch.compute_sketches(b"seed")[0].rows[1:].any()
    np.testing.assert_allclose(batch.merge(np.ones(6)), decode_dense(LAYOUT, valid), rtol=1e-6)


@pytest.mark.parametrize("thread_count", [1, 3])
def test_empty_buffer_merges_to_zero(thread_count):
    batch = UpdateBatch(LAYOUT, [], thread_count)
    (sketches,) = batch.compute_sketches(b"seed")
    assert sketches.compute_products(sketches).shape == (0, 0)
    assert not batch.merge([]).any()


@pytest.mark.parametrize("scale", [np.nan, -1])
def test_invalid_scale_is_refused(scale):
    with pytest.raises(ValueError, match="negative or NaN"):
        UpdateBatch(LAYOUT, create_payloads()).merge(np.ones(UPDATE_COUNT), scale)


@pytest.mark.parametrize("thread_count", [1, 2, 7])
def test_golden_results_for_any_thread_count(thread_count):
    assert compute_hash(compute_results(create_payloads(), thread_count))[:16] == "3754e40c017412a9"


def test_merge_without_counts_equals_the_merge_with_counts():
    """A floor of all updates needs no counts. Huge full magnitudes keep the counts below the halved floor."""
    batch, weights = UpdateBatch(LAYOUT, create_payloads()), np.ones(UPDATE_COUNT)
    expected = batch.merge(weights, 0.7, 30.0, UPDATE_COUNT / 2, full_magnitudes=2.0**100) / 2
    assert expected.any()
    np.testing.assert_array_equal(batch.merge(weights, 0.7, 30.0, UPDATE_COUNT), expected)
