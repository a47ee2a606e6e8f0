"""Step-size control (journal/step-size.md).

Agreement between updates that follows the trend of the deltas is progress. Agreement that does not is the trainers
correcting an overshoot together. The gain rises with the first and falls with the second.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np

from volary.aggregation.arithmetic import compute_trimmed_mean, compute_weighted_mean, divide_or_zero, sum_in_order
from volary.aggregation.evidence import TRIMMED_SHARE, Comparison, compute_cosines
from volary.aggregation.kernels import Sketches, Table, UpdateBatch
from volary.aggregation.state import RuleState

INITIAL_GAIN = 2.5
MIN_GAIN = 0.7
MAX_GAIN = 12.0
PERSISTENCE_RATE = 0.15
"""Relative change of the gain per round, per unit of persistence; likewise the next, per unit of oscillation."""
OSCILLATION_RATE = 8.0
MAX_DECREASE_RATE = 0.5
PERSISTENCE_RANGE = (-0.3, 0.7)
TOLERATED_SHARE = 0.3
"""Share of the agreement that may deviate from the trend, because the descent direction turns."""
TREND_ROUNDS = 2.5
OSCILLATION_ROUNDS = 0.5

_TREND_SEED = b"trend"
_TREND_WIDTH = 4096
_TREND_NORM_EXPONENT = 14


class Agreement(NamedTuple):
    coherence: float
    """Trimmed mean cosine between two updates of the buffer."""
    mean_energy: float
    """Squared norm of the mean of the updates' unit vectors: the coherence plus sampling noise."""


class Trend:
    """Compares a buffer with earlier deltas. These sketches share one fixed hash, unlike those of the vote."""

    def __init__(self, state: RuleState, batch: UpdateBatch, scales: Table, limits: Table) -> None:
        self._state, self._layout = state, batch.layout
        self._updates = batch.compute_sketches(_TREND_SEED, scales, limits, _TREND_WIDTH)[0]
        row = np.frombuffer(state.trend or bytes(2 * self._updates.rows.shape[1]), "<i2").astype(np.int16)
        self._trend = Sketches(row[None], np.array([state.trend_unit]))
        self.cosines = compute_cosines(self._updates, self._trend)[:, 0]

    def advance_state(self, delta: bytes, round_share: float, votes: Table, agreement: Agreement) -> RuleState:
        """Return the state after `delta`, which is `round_share` times the gain times the merged update."""
        state = self._state
        delta_sketch = UpdateBatch(self._layout, [delta]).compute_sketches(_TREND_SEED, width=_TREND_WIDTH)[0]
        direction = Sketches(delta_sketch.rows, delta_sketch.units / (state.gain * round_share))
        if state.trend_mass and direction.rows.any():
            state = _adjust_gain(state, self._measure_persistence(direction, votes), agreement, round_share)
        rate = round_share / (round_share + TREND_ROUNDS)
        trend = (1 - rate) * state.trend_unit * self._trend.rows[0] + rate * direction.units[0] * direction.rows[0]
        unit = math.ldexp(1.0, math.frexp(math.sqrt(sum_in_order(trend * trend)))[1] - _TREND_NORM_EXPONENT)
        return msgspec.structs.replace(
            state,
            trend=np.rint(trend / unit).astype("<i2").tobytes(),
            trend_unit=unit,
            trend_mass=state.trend_mass + rate * (1 - state.trend_mass),
        )

    def _measure_persistence(self, direction: Sketches, votes: Table) -> float:
        """Return the updates' projection on the trend over that on `direction`: 1 in a steady descent, 0 in noise."""
        trend_norm = math.sqrt(self._trend.compute_squared_norms()[0]) / self._state.trend_mass
        trend_projection = compute_trimmed_mean(self.cosines, votes, TRIMMED_SHARE) * trend_norm
        direction_cosine = compute_weighted_mean(compute_cosines(self._updates, direction)[:, 0], votes)
        direction_projection = direction_cosine * math.sqrt(direction.compute_squared_norms()[0])
        return float(np.clip(divide_or_zero(trend_projection, direction_projection), -1.0, 2.0))


def measure_agreement(comparison: Comparison, votes: Table) -> Agreement:
    is_other = np.arange(len(votes))[:, None] != comparison.voters
    mean_cosines = compute_weighted_mean(comparison.cosines, is_other * votes[comparison.voters])
    coherence = float(compute_trimmed_mean(mean_cosines, votes, TRIMMED_SHARE))
    noise_share = float(divide_or_zero(compute_weighted_mean(votes, votes), sum_in_order(votes)))
    return Agreement(coherence, max(0.0, coherence + (1 - coherence) * noise_share))


def _adjust_gain(state: RuleState, persistence: float, agreement: Agreement, round_share: float) -> RuleState:
    coherence, mean_energy = agreement
    transient_coherence = coherence - persistence * mean_energy - TOLERATED_SHARE * max(coherence, 0.0)
    oscillation = state.oscillation + min(1.0, round_share / OSCILLATION_ROUNDS) * (
        transient_coherence - state.oscillation
    )
    increase = PERSISTENCE_RATE * float(np.clip(persistence, *PERSISTENCE_RANGE))
    decrease = float(np.clip(OSCILLATION_RATE * oscillation, 0.0, MAX_DECREASE_RATE))
    gain = state.gain * (1 + round_share * (increase - decrease))
    return msgspec.structs.replace(state, gain=min(max(gain, MIN_GAIN), MAX_GAIN), oscillation=oscillation)
