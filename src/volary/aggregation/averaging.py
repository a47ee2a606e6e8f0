"""Makes each version a moving average of the iterates that the trainers work on (journal/server-optimizer.md).

The iterate is version + lookahead * delta, so neither the step nor a trainer needs a second model. A merge moves the
iterate by the whole step at once, so the average adds no delay to training.
"""

import numpy as np

from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import decode_delta
from volary.codec.layout import FloatArray


def compute_coverage(effective_entry_count: float, byte_budget: int) -> float:
    """Return a factor of at most 1 for the length of the average.

    An average repeats each coordinate in several deltas. It is therefore shortened if the budget, at a byte per
    entry, is below the step's effective number of entries: its squared L1 norm over its squared L2 norm.
    """
    return byte_budget / max(effective_entry_count, byte_budget, 1)


def average_step(inputs: RuleInput, step: FloatArray, learning_rate: float, lookahead: float) -> None:
    """Turn the iterate's `step` into the version's change, in place."""
    shard, factor = inputs.batch.shard, np.float32(learning_rate / (1 + lookahead))
    shard.update_parts(lambda _, values: np.multiply(values, factor, out=values), step)
    indices, values = decode_delta(shard, inputs.parent_delta)
    step[indices] += values * np.float32(inputs.parent_lookahead / (1 + lookahead))
