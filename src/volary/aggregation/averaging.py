"""Makes each version a moving average of the iterates that the trainers work on (journal/server-optimizer.md).

The iterate is version + lookahead * delta, so neither the step nor a trainer needs a second model. A merge moves the
iterate by the whole step at once, so the average adds no delay to training.
"""

import numpy as np

from volary.aggregation.arithmetic import divide_or_zero, sum_in_order
from volary.aggregation.interface import RuleInput
from volary.codec.layout import FloatArray
from volary.codec.sparse import decode_sparse

AVERAGED_SHARE = 0.2
"""Of the rounds so far. A longer average would lag behind the first, steep descent."""
MAX_AVERAGED_ROUNDS = 4.0

_SAMPLE_SIZE = 2**18


def compute_lookahead(step: FloatArray, byte_budget: int, round_share: float, elapsed_rounds: float) -> float:
    """Return the length of the average in versions, for rule version 7."""
    return measure_coverage(step, byte_budget) * min(AVERAGED_SHARE * elapsed_rounds, MAX_AVERAGED_ROUNDS) / round_share


def measure_coverage(step: FloatArray, byte_budget: int) -> float:
    """Return a factor of at most 1 for the length of the average.

    An average repeats each coordinate in several deltas. It is therefore shortened if the budget, at a byte per
    entry, is below the step's effective number of entries.
    """
    stride = len(step) // _SAMPLE_SIZE | 1
    magnitudes = np.abs(step[::stride], dtype=np.float64)
    total = sum_in_order(magnitudes)
    entry_count = stride * float(divide_or_zero(total * total, sum_in_order(magnitudes * magnitudes)))
    return byte_budget / max(entry_count, byte_budget, 1)


def average_step(inputs: RuleInput, step: FloatArray, learning_rate: float, lookahead: float) -> None:
    """Turn the iterate's `step` into the version's change, in place."""
    step *= np.float32(learning_rate / (1 + lookahead))
    indices, values = decode_sparse(inputs.batch.layout, inputs.parent_delta)
    step[indices] += values * np.float32(inputs.parent_lookahead / (1 + lookahead))
