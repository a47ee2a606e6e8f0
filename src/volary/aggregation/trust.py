"""Accumulates outlier scores into one penalty per trainer (a CUSUM test), and turns penalties into weights."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.kernels import Table

OPPOSED = "opposed"
COLLUDING = "colluding"

TOLERATED_SCORE = 1.5
"""In typical deviations, like the penalties."""
RECOVERY_PER_ROUND = 0.25
FREE_PENALTY = 2.5
"""Trust is 1 up to this penalty, and falls linearly to 0 at twice this, where a suspension starts."""
SUSPENSION_ROUNDS = 50.0
MIN_WEIGHT = 0.05
"""A lower weight is a rejection."""


class Weighting(NamedTuple):
    weights: Table
    rejection_reasons: dict[int, str]


def record_scores(histories: NDArray[np.void], scores: Table, relative_norms: Table, elapsed_rounds: float) -> None:
    """Change `histories` in place. A score counts by its update's norm, so negligible updates erase no penalty."""
    rises = (scores - TOLERATED_SCORE) * np.minimum(relative_norms, 1.0)
    penalties = np.maximum(histories["penalty"] + np.maximum(rises, -RECOVERY_PER_ROUND * relative_norms), 0.0)
    is_suspended = penalties >= 2 * FREE_PENALTY
    histories["penalty"] = np.where(is_suspended, FREE_PENALTY, penalties)
    histories["suspension_end"][is_suspended] = elapsed_rounds + SUSPENSION_ROUNDS


def compute_trusts(histories: NDArray[np.void], elapsed_rounds: float) -> Table:
    trusts = np.minimum(2 - histories["penalty"].astype(np.float64) / FREE_PENALTY, 1.0)
    return np.where(histories["suspension_end"].astype(np.float64) > elapsed_rounds, 0.0, trusts)


def import_trusts(histories: NDArray[np.void], trusts: Table, elapsed_rounds: float) -> None:
    """Change `histories` so that they give `trusts`. A trainer that those would reject is suspended."""
    histories["penalty"] = np.where(trusts < 1, FREE_PENALTY * (2 - trusts), 0.0)
    histories["suspension_end"] = np.where(trusts < MIN_WEIGHT, elapsed_rounds + SUSPENSION_ROUNDS, 0.0)


def compute_weights(trusts: Table, copy_factors: Table, byzantine_count: int) -> Weighting:
    """At most `byzantine_count` updates are rejected, so every version merges a majority of its buffer."""
    raw_weights = trusts * copy_factors
    weights, reasons = np.maximum(raw_weights, MIN_WEIGHT), {}
    for index in np.argsort(raw_weights, kind="stable")[:byzantine_count].tolist():
        if raw_weights[index] < MIN_WEIGHT:
            weights[index], reasons[index] = 0, COLLUDING if copy_factors[index] < trusts[index] else OPPOSED
    return Weighting(weights, reasons)
