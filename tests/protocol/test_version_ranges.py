from itertools import pairwise

from hypothesis import given, settings
from hypothesis import strategies as st

from volary.protocol.version_ranges import count_versions, subtract_ranges

RANGES = st.lists(st.tuples(st.integers(0, 30), st.integers(0, 30)), max_size=6)


def expand_ranges(ranges):
    return {version for first, last in ranges for version in range(first, last + 1)}


@settings(derandomize=True, deadline=None, database=None)
@given(RANGES, RANGES)
def test_subtraction_equals_that_of_sets_and_is_canonical(ranges, removed):
    result, expected = subtract_ranges(ranges, removed), expand_ranges(ranges) - expand_ranges(removed)
    assert (expand_ranges(result), count_versions(result)) == (expected, len(expected))
    assert all(last + 1 < first for (_, last), (first, _) in pairwise(result))
