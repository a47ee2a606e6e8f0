"""No entry of a state tensor is omitted for being small beside another."""

import numpy as np
import pytest

from volary.codec.layout import Layout
from volary.codec.sparse import apply_delta, encode_delta, encode_update, validate_payload


@pytest.mark.parametrize("weight_count", [10, 20_000, 2_000_000])
@pytest.mark.parametrize("is_delta", [False, True])
@pytest.mark.parametrize("exponent_range", [(-3, 3), (-3, 9), (-3, 32), (-64, 32)], ids=str)
def test_state_entries_of_any_scale_are_encoded(weight_count, is_delta, exponent_range):
    shapes = [("a.running_mean", (50,)), ("weight", (weight_count,)), ("b:state", (50,)), ("c:state", (50,))]
    layout, rng = Layout(shapes), np.random.default_rng(0)
    values = np.zeros(layout.size, np.float32)
    is_state = np.repeat(layout.is_state, np.diff(layout.offsets))
    values[is_state] = rng.choice([-1, 1], 150) * 2 ** rng.uniform(*exponent_range, 150)
    values[[0, 1]] = 2.0 ** np.array(exponent_range)
    values[50:60] = 1
    payload = encode_delta(layout, values, 10_000) if is_delta else encode_update(layout, values)
    if not is_delta:
        validate_payload(layout, payload)
    apply_delta(layout, decoded := np.zeros_like(values), payload)
    np.testing.assert_allclose(decoded, values, rtol=0.26)


def test_magnitudes_outside_the_format_are_omitted_or_clamped():
    layout = Layout([("a:state", (2,)), ("b:state", (3,))])
    values = np.float32([1e-30, 1e-38, 1e-30, -1e20, 1])
    apply_delta(layout, decoded := np.zeros_like(values), encode_update(layout, values))
    np.testing.assert_allclose(decoded, [0, 0, 0, -(2**32), 1], rtol=0.01)
