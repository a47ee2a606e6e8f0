"""Accumulates outlier scores into one penalty per trainer (a CUSUM test), and turns penalties into weights."""

from typing import NamedTuple

import numpy as np

from volary.aggregation.kernels import Table

OPPOSED = "opposed"
COLLUDING = "colluding"

TOLERATED_SCORE = 1.5
"""In typical deviations, like the penalties."""
RECOVERY_PER_ROUND = 0.25
FREE_PENALTY = 2.0
"""Trust is 1 up to this penalty, and falls linearly to 0 at twice this."""
MAX_PENALTY = 16.0
MIN_WEIGHT = 0.05
"""A lower weight is a rejection."""


class Weighting(NamedTuple):
    weights: Table
    rejection_reasons: dict[int, str]


def update_penalties(penalties: Table, scores: Table, relative_norms: Table) -> Table:
    """A score counts by the norm that its update spends, so negligible updates cannot erase a penalty."""
    rises = (scores - TOLERATED_SCORE) * np.minimum(relative_norms, 1.0)
    return np.clip(penalties + np.maximum(rises, -RECOVERY_PER_ROUND * relative_norms), 0.0, MAX_PENALTY)


def compute_trusts(penalties: Table) -> Table:
    return np.clip(2 - penalties / FREE_PENALTY, 0.0, 1.0)


def convert_trusts(trusts: Table) -> Table:
    """Return the least penalties for which `compute_trusts` gives `trusts`."""
    return np.where(trusts < 1, FREE_PENALTY * (2 - trusts), 0.0)


def compute_weights(trusts: Table, copy_factors: Table, byzantine_count: int) -> Weighting:
    """At most `byzantine_count` updates are rejected, so every version merges a majority of its buffer."""
    raw_weights = trusts * copy_factors
    weights, reasons = np.maximum(raw_weights, MIN_WEIGHT), {}
    for index in np.argsort(raw_weights, kind="stable")[:byzantine_count].tolist():
        if raw_weights[index] < MIN_WEIGHT:
            weights[index], reasons[index] = 0, COLLUDING if copy_factors[index] < trusts[index] else OPPOSED
    return Weighting(weights, reasons)
