"""Momentum from the parent's delta, which makes a version a moving average (journal/server-optimizer.md).

Trainers work at the lookahead point, version + lookahead * delta. A merge moves that point by the whole step at once,
so momentum adds no delay to the feedback that keeps training stable.
"""

import numpy as np

from volary.codec.layout import FloatArray, Layout
from volary.codec.sparse import decode_sparse

MOMENTUM_ROUNDS = 1.5
LOOKAHEAD_ROUNDS = 1.25
WARM_UP_ROUNDS = 8.0
"""Both horizons rise from 0 over this time, because an average lags behind the first, steep descent."""


def apply_momentum(
    layout: Layout,
    merged: FloatArray,
    parent_delta: bytes,
    learning_rate: float,
    round_share: float,
    elapsed_rounds: float,
) -> float:
    """Turn `merged` into the version's change in place, and return the lookahead."""
    warm_up_share = min(1.0, elapsed_rounds / WARM_UP_ROUNDS)
    momentum_rounds, lookahead_rounds = warm_up_share * MOMENTUM_ROUNDS, warm_up_share * LOOKAHEAD_ROUNDS
    merged *= np.float32(learning_rate * round_share * round_share / (round_share + lookahead_rounds))
    indices, values = decode_sparse(layout, parent_delta)
    merged[indices] += values * np.float32(momentum_rounds / (round_share + momentum_rounds))
    return lookahead_rounds / round_share
