"""Moving averages of the deltas, kept as count sketches because the step has no model and no earlier delta.

A sketch must outlive its version, so these share one fixed hash, unlike the sketches of the vote.
"""

import math

import numpy as np

from volary.aggregation.arithmetic import divide_or_zero, sum_in_order
from volary.aggregation.kernels import Sketches, UpdateBatch
from volary.aggregation.state import Trend
from volary.codec.layout import Layout

TREND_SEED = b"trend"
TREND_WIDTH = 4096

_NORM_EXPONENT = 14


def sketch_delta(layout: Layout, delta: bytes, step_size: float) -> Sketches:
    """Return the sketch of `delta` divided by `step_size`."""
    (sketch,) = UpdateBatch(layout, [delta]).compute_sketches(TREND_SEED, width=TREND_WIDTH)
    return Sketches(sketch.rows, sketch.units / step_size)


def read_trend(trend: Trend, template: Sketches) -> Sketches:
    """Return the average as one row. Before the first delta it is zero, and as wide as `template`."""
    row = np.frombuffer(trend.values or bytes(2 * template.rows.shape[1]), "<i2").astype(np.int16)
    return Sketches(row[None], divide_or_zero([trend.unit], trend.mass))


def advance_trend(trend: Trend, direction: Sketches, round_share: float, horizon_rounds: float) -> Trend:
    rate = round_share / (round_share + horizon_rounds)
    previous = trend.unit * read_trend(trend, direction).rows[0]
    values = (1 - rate) * previous + rate * direction.units[0] * direction.rows[0]
    unit = math.ldexp(1.0, math.frexp(math.sqrt(sum_in_order(values * values)))[1] - _NORM_EXPONENT)
    return Trend(np.rint(values / unit).astype("<i2").tobytes(), unit, trend.mass + rate * (1 - trend.mass))
