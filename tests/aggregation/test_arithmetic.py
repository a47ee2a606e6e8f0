import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from volary.aggregation.arithmetic import (
    compute_median,
    compute_trimmed_mean,
    compute_weighted_mean,
    divide_or_zero,
    sum_in_order,
)

SEEDED = settings(max_examples=50, deadline=None, derandomize=True, database=None)
VALUES = st.floats(-1e6, 1e6)


@SEEDED
@given(st.lists(VALUES, min_size=1, max_size=300))
def test_sum_and_median_match_their_definitions_exactly(values):
    total = 0.0
    for value in values:
        total += value
    assert sum_in_order(np.array(values)) == total
    assert (sum_in_order(np.array([values, values]).T, axis=0) == total).all()
    assert compute_median(np.array(values)) == np.median(values)


@SEEDED
@given(st.lists(st.tuples(VALUES, st.integers(0, 5)), min_size=1, max_size=20))
def test_trimmed_mean_treats_weights_as_repetitions(pairs):
    values, weights = np.array(pairs).T
    repeated = np.sort(np.repeat(values, 4 * weights.astype(int)))
    expected = repeated[len(repeated) // 4 : -len(repeated) // 4].mean() if len(repeated) else 0
    np.testing.assert_allclose(compute_trimmed_mean(values, weights, 0.25), expected, atol=1e-6)


@pytest.mark.parametrize("width", [1, 2, 7, 256, 700])
def test_trimmed_mean_has_the_bits_of_a_stable_sort(width):
    """The values have ties, zeros of both signs, and neighbours that differ only in their last bits."""
    rng = np.random.default_rng(width)
    values = rng.integers(-3, 4, (50, width)) * rng.choice([-0.3, 0.3], (50, width))
    values *= 1 + rng.integers(0, 300, values.shape) * 2.0**-52
    weights = rng.random(values.shape) * (rng.random(values.shape) < rng.random((50, 1)))
    order = np.argsort(values, kind="stable")
    upper_ends = np.cumsum(np.take_along_axis(weights, order, axis=-1), axis=-1)
    lowest, highest = upper_ends[:, -1:] * 0.25, upper_ends[:, -1:] * 0.75
    retained_weights = np.diff(np.clip(upper_ends, lowest, highest), prepend=lowest)
    expected = compute_weighted_mean(np.take_along_axis(values, order, axis=-1), retained_weights)
    assert compute_trimmed_mean(values, weights, 0.25).tobytes() == expected.tobytes()


def test_division_by_zero_gives_zero():
    assert divide_or_zero([1, 0, 6], [0, 0, 3]).tolist() == [0, 0, 2]
