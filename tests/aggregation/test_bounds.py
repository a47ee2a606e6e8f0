import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from volary.aggregation.arrivals import Arrivals
from volary.aggregation.bounds import BOOST_POOL_SHARE, compute_boosts, compute_bounds
from volary.aggregation.kernels import UpdateBatch
from volary.codec.layout import Layout
from volary.codec.sparse import encode_update

LAYOUT = Layout([("bias", (200,)), ("weight", (400,))])
UPDATE_COUNT, BYZANTINE_COUNT = 16, 4


def create_batch(updates, layout=LAYOUT):
    return UpdateBatch(layout, [encode_update(layout, update) for update in updates])


@settings(max_examples=30, deadline=None, derandomize=True, database=None)
@given(st.integers(0, 2**32), st.integers(-20, 20))
def test_no_update_exceeds_the_largest_honest_tensor_norm_or_value_per_round(seed, exponent):
    rng = np.random.default_rng(seed)
    updates, masses = rng.standard_normal((UPDATE_COUNT, LAYOUT.size)), rng.uniform(0.05, 1, UPDATE_COUNT)
    updates[:BYZANTINE_COUNT] = 2.0**exponent * updates[:BYZANTINE_COUNT] ** 5
    masses[:BYZANTINE_COUNT] = 1
    batch = create_batch(updates)
    scales, limits, *_ = compute_bounds(batch, masses, np.ones(UPDATE_COUNT), BYZANTINE_COUNT, b"")
    clipped, sent = batch.compute_statistics(limits), batch.statistics
    for values, sent_values in (
        (np.sqrt(clipped.squared_norms), np.sqrt(sent.squared_norms)),
        (clipped.max_magnitudes, sent.max_magnitudes),
    ):
        rates, honest_values = values * scales / masses[:, None], sent_values[BYZANTINE_COUNT:]
        assert (rates <= 1.001 * honest_values.max(axis=0)).all()
        assert (rates[BYZANTINE_COUNT:] >= 0.8 * honest_values.min(axis=0)).all()


def test_state_tensors_do_not_count_towards_any_bound():
    layout = Layout([("weight", (400,)), ("norm.running_mean", (4,))])
    updates, ones = np.random.default_rng(0).standard_normal((UPDATE_COUNT, layout.size)), np.ones(UPDATE_COUNT)
    expected = compute_bounds(create_batch(updates, layout), ones, ones, BYZANTINE_COUNT, b"")
    updates[:, -4:] *= 1000
    bounds = compute_bounds(create_batch(updates, layout), ones, ones, BYZANTINE_COUNT, b"")
    np.testing.assert_array_equal(bounds.scales, expected.scales)
    np.testing.assert_array_equal(bounds.relative_norms, expected.relative_norms)


def compute_leading_boosts(intervals, record_weight=1.0, round_length=400):
    """Return the boosts of the first updates of a buffer of 100, whose other trainers submit once per round."""
    arrivals = Arrivals(0, round_length, np.array([*intervals, *[1.0] * (100 - len(intervals))]))
    return compute_boosts(arrivals, np.full(100, record_weight))[: len(intervals)]


def test_boost_is_linear_in_the_interval_up_to_a_limit_that_grows_with_the_consortium():
    assert compute_leading_boosts([0.3, 1, 3, 8]).tolist() == [1, 1, 3, 8]
    assert compute_leading_boosts([1000], round_length=100) < compute_leading_boosts([1000]) < 30


@pytest.mark.parametrize("record_weight", [1.0, 4.0])
def test_trainers_that_return_together_share_one_pool(record_weight):
    boosts = compute_leading_boosts([10] * 25, record_weight)
    assert record_weight * (boosts - 1).sum() == pytest.approx(100 * BOOST_POOL_SHARE)
