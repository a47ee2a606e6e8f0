import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from volary.aggregation.arithmetic import compute_median, compute_trimmed_mean, divide_or_zero, sum_in_order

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


def test_division_by_zero_gives_zero():
    assert divide_or_zero([1, 0, 6], [0, 0, 3]).tolist() == [0, 0, 2]
