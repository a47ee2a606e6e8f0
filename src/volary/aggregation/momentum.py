"""Momentum from the parent's delta, which makes a version a moving average (journal/server-optimizer.md).

Trainers work at the lookahead point, version + lookahead * delta. A merge moves that point by the whole step at once,
so momentum adds no delay to the feedback that keeps training stable.
"""

import numpy as np

from volary.codec.layout import FloatArray, Layout
from volary.codec.sparse import decode_sparse

MOMENTUM_ROUNDS = 1.5
LOOKAHEAD_ROUNDS = 1.25


def apply_momentum(
    layout: Layout, merged: FloatArray, parent_delta: bytes, learning_rate: float, round_share: float
) -> float:
    """Turn `merged` into the version's change in place, and return the lookahead."""
    merged *= np.float32(learning_rate * round_share * round_share / (round_share + LOOKAHEAD_ROUNDS))
    indices, values = decode_sparse(layout, parent_delta)
    merged[indices] += values * np.float32(MOMENTUM_ROUNDS / (round_share + MOMENTUM_ROUNDS))
    return LOOKAHEAD_ROUNDS / round_share
