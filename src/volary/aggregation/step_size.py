"""Step-size control (journal/step-size.md).

Agreement between updates that follows the trend of the deltas is progress. Agreement that does not is the trainers
correcting an overshoot together. The gain rises with the first and falls with the second.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np

from volary.aggregation.arithmetic import compute_trimmed_mean, compute_weighted_mean, divide_or_zero, sum_in_order
from volary.aggregation.evidence import TRIMMED_SHARE, compute_cosines
from volary.aggregation.kernels import Sketches, Table
from volary.aggregation.similarity import Comparison
from volary.aggregation.state import RuleState

INITIAL_GAIN = 2.7
MIN_GAIN = 0.4
MAX_GAIN = 12.0
PERSISTENCE_RATE = 0.09
"""Relative change of the gain per round, per unit of persistence; likewise the next, per unit of oscillation."""
OSCILLATION_RATE = 25.0
MAX_DECREASE_RATE = 0.5
PERSISTENCE_RANGE = (-0.3, 0.7)
TOLERATED_SHARE = 0.3
"""Share of the agreement that may deviate from the trend, because the descent direction turns."""
SHORT_TREND_ROUNDS = 2.5
OSCILLATION_ROUNDS = 0.5


class Agreement(NamedTuple):
    coherence: float
    """Trimmed mean cosine between two updates of the buffer."""
    mean_energy: float
    """Squared norm of the mean of the updates' unit vectors: the coherence plus sampling noise."""


def measure_persistence(updates: Sketches, trend: Sketches, direction: Sketches, votes: Table) -> float:
    """Return the updates' projection on `trend` over that on `direction`: 1 in a steady descent, 0 in noise."""
    trend_cosine = compute_trimmed_mean(compute_cosines(updates, trend)[:, 0], votes, TRIMMED_SHARE)
    direction_cosine = compute_weighted_mean(compute_cosines(updates, direction)[:, 0], votes)
    trend_projection = trend_cosine * math.sqrt(trend.compute_squared_norms()[0])
    direction_projection = direction_cosine * math.sqrt(direction.compute_squared_norms()[0])
    return float(np.clip(divide_or_zero(trend_projection, direction_projection), -1.0, 2.0))


def measure_agreement(comparison: Comparison, votes: Table) -> Agreement:
    mean_cosines = compute_weighted_mean(comparison.cosines, comparison.is_other * votes[comparison.voters])
    coherence = float(compute_trimmed_mean(mean_cosines, votes, TRIMMED_SHARE))
    noise_share = float(divide_or_zero(compute_weighted_mean(votes, votes), sum_in_order(votes)))
    return Agreement(coherence, max(0.0, coherence + (1 - coherence) * noise_share))


def adjust_gain(state: RuleState, persistence: float, agreement: Agreement, round_share: float) -> RuleState:
    """The first delta has no trend to compare with, and changes nothing."""
    if not state.short_trend.mass:
        return state
    coherence, mean_energy = agreement
    transient_coherence = coherence - persistence * mean_energy - TOLERATED_SHARE * max(coherence, 0.0)
    rate = min(1.0, round_share / OSCILLATION_ROUNDS)
    oscillation = state.oscillation + rate * (transient_coherence - state.oscillation)
    increase = PERSISTENCE_RATE * float(np.clip(persistence, *PERSISTENCE_RANGE))
    if increase > 0:
        deficit = max(INITIAL_GAIN / state.gain, 1.0)  # Attackers can depress the gain before they are rejected.
        increase *= deficit * deficit
    decrease = float(np.clip(OSCILLATION_RATE * oscillation, 0.0, MAX_DECREASE_RATE))
    gain = state.gain * (1 + round_share * (increase - decrease))
    return msgspec.structs.replace(
        state,
        gain=min(max(gain, MIN_GAIN), MAX_GAIN),
        oscillation=oscillation,
        coherence=state.coherence + round_share * (coherence - state.coherence),
    )
