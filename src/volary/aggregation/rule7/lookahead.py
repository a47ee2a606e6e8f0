"""The length of the moving average (journal/server-optimizer.md)."""

import numpy as np

from volary.aggregation.arithmetic import divide_or_zero, sum_in_order
from volary.aggregation.averaging import compute_coverage
from volary.codec.layout import FloatArray

AVERAGED_SHARE = 0.2
"""Of the rounds so far. A longer average would lag behind the first, steep descent."""
MAX_AVERAGED_ROUNDS = 4.0

_SAMPLE_SIZE = 2**18


def compute_lookahead(step: FloatArray, byte_budget: int, round_share: float, elapsed_rounds: float) -> float:
    """Return the length of the average in versions."""
    stride = len(step) // _SAMPLE_SIZE | 1
    magnitudes = np.abs(step[::stride], dtype=np.float64)
    total = sum_in_order(magnitudes)
    entry_count = stride * float(divide_or_zero(total * total, sum_in_order(magnitudes * magnitudes)))
    coverage = compute_coverage(entry_count, byte_budget)
    return coverage * min(AVERAGED_SHARE * elapsed_rounds, MAX_AVERAGED_ROUNDS) / round_share
