"""Turns evidence into weights. Opposition and drift lower a trainer's trust, which then recovers slowly.

Similarity lowers only the current weight: banks that meet a new fraud pattern together look like colluders until
the model has learned it.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.evidence import Evidence
from volary.aggregation.kernels import Table

OPPOSED = "opposed"
DRIFTING = "drifting"
COLLUDING = "colluding"

MAX_SCORE = 4.0
SCORE_RATE = 0.25
"""Of the moving averages, per update."""
PENALTY_RATE = 0.5
RECOVERY_RATE = 0.05
"""Relative rise of trust per round without evidence."""
MAX_RECOVERY_ROUNDS = 10.0
MIN_TRUST = 0.02
MIN_WEIGHT = 0.05
"""A lower weight is a rejection."""
SIMILARITY_TOLERANCE = 1.6
"""One update's similarity is noisier than the moving average, so it counts only above this score."""


class Weighting(NamedTuple):
    weights: Table
    rejection_reasons: dict[int, str]


def update_histories(histories: NDArray[np.void], evidence: Evidence, intervals: Table) -> None:
    """Add `evidence` to the moving averages in `histories`, and lower or raise each trust."""
    for name, scores in evidence._asdict().items():
        histories[name] += SCORE_RATE * (np.clip(scores, -MAX_SCORE, MAX_SCORE) - histories[name])
    excesses = np.maximum(histories["opposition"], histories["drift"]).astype(np.float64) - 1
    recovery_factors = 1 + RECOVERY_RATE * np.minimum(intervals, MAX_RECOVERY_ROUNDS)
    factors = np.where(excesses > 0, 1 / (1 + PENALTY_RATE * np.abs(excesses)), recovery_factors)
    histories["trust"] = np.clip(histories["trust"] * factors, MIN_TRUST, 1.0)


def compute_weights(histories: NDArray[np.void], evidence: Evidence, byzantine_count: int) -> Weighting:
    """At most `byzantine_count` updates are rejected, so every version merges a majority of its buffer."""
    trusts = histories["trust"].astype(np.float64)
    similarities = np.maximum(np.maximum(histories["similarity"], evidence.similarity / SIMILARITY_TOLERANCE), 1.0)
    similarity_factors = 1 / (similarities * similarities * similarities)
    raw_weights = trusts * similarity_factors
    weights = np.maximum(raw_weights, MIN_WEIGHT)
    reasons = {}
    for index in np.argsort(raw_weights, kind="stable")[:byzantine_count].tolist():
        if raw_weights[index] < MIN_WEIGHT:
            weights[index] = 0
            trust_reason = DRIFTING if histories["drift"][index] > histories["opposition"][index] else OPPOSED
            reasons[index] = COLLUDING if similarity_factors[index] < trusts[index] else trust_reason
    return Weighting(weights, reasons)
