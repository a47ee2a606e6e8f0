"""Accumulates scores into two penalties per trainer (CUSUM tests), and turns penalties into weights."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.kernels import Table

OPPOSED = "opposed"
COLLUDING = "colluding"

REJECTED_PENALTY = 2.0
"""Trust is 1 up to a penalty of 1, and falls linearly to 0 at this."""
MAX_PENALTY = 4.0
INITIAL_DESCENT_ROUNDS = 2.0
"""Honest updates disagree more often after these, so ordinary scores may then lower the direction penalty to -1."""
SUSPENSION_ROUNDS = 50.0
MIN_WEIGHT = 0.05
"""A lower weight is a rejection."""


class Weighting(NamedTuple):
    weights: Table
    rejection_reasons: dict[int, str]


def record_scores(
    histories: NDArray[np.void], direction_scores: Table, response_scores: Table, elapsed_rounds: float
) -> None:
    """Change `histories` in place.

    The initial descent does not recur, so a direction penalty from it ends in a suspension, which no score extends or
    shortens. An honest trainer that is learning its own pattern can also gain a penalty later. It regains its weight
    as soon as its scores fall.
    """
    min_penalty = -min(elapsed_rounds / INITIAL_DESCENT_ROUNDS, 1.0)
    penalties = np.clip(histories["direction_penalty"] + direction_scores, min_penalty, MAX_PENALTY)
    was_suspended = _find_suspensions(histories, elapsed_rounds)
    is_suspended = was_suspended | (penalties >= REJECTED_PENALTY) & (elapsed_rounds < INITIAL_DESCENT_ROUNDS)
    histories["direction_penalty"] = np.where(is_suspended, 1.0, penalties)
    histories["suspension_end"][is_suspended & ~was_suspended] = elapsed_rounds + SUSPENSION_ROUNDS
    histories["response_penalty"] = np.clip(histories["response_penalty"] + response_scores, 0.0, MAX_PENALTY)


def compute_trusts(histories: NDArray[np.void], elapsed_rounds: float) -> Table:
    penalties = np.maximum(histories["direction_penalty"], histories["response_penalty"], dtype=np.float64)
    trusts = np.clip(REJECTED_PENALTY - penalties, 0.0, 1.0)
    return np.where(_find_suspensions(histories, elapsed_rounds), 0.0, trusts)


def compute_votes(trusts: Table, norms: Table, byzantine_count: int) -> Table:
    """Return the updates' weights in typical values, of which any `byzantine_count` hold less than half.

    Distrusted trainers may be honest. So at most `byzantine_count` lose their vote, and a majority size always remains.
    """
    majority_size = 2 * byzantine_count + 1
    distrusted = np.argsort(trusts, kind="stable")[: min(byzantine_count, len(trusts) - majority_size)]
    votes = norms.copy()
    votes[distrusted] *= trusts[distrusted]
    # With j votes at the cap, the cap is 1 / majority_size of the total if it is the sum of the rest over (size - j).
    caps = np.cumsum(np.sort(votes))[-majority_size:] / np.arange(1, majority_size + 1)
    return np.asarray(np.minimum(votes, caps.min()))


def import_trusts(histories: NDArray[np.void], trusts: Table, elapsed_rounds: float) -> None:
    """Change `histories` so that they give `trusts`. A trainer that those would reject is suspended."""
    histories["direction_penalty"] = np.where(trusts < 1, REJECTED_PENALTY - trusts, 0.0)
    histories["suspension_end"] = np.where(trusts < MIN_WEIGHT, elapsed_rounds + SUSPENSION_ROUNDS, 0.0)


def compute_weights(trusts: Table, copy_factors: Table, byzantine_count: int) -> Weighting:
    """At most `byzantine_count` updates are rejected, so a full buffer always merges a majority."""
    raw_weights = trusts * copy_factors
    weights, reasons = np.maximum(raw_weights, MIN_WEIGHT), {}
    for index in np.argsort(raw_weights, kind="stable")[:byzantine_count].tolist():
        if raw_weights[index] < MIN_WEIGHT:
            weights[index], reasons[index] = 0, COLLUDING if copy_factors[index] < trusts[index] else OPPOSED
    return Weighting(weights, reasons)


def _find_suspensions(histories: NDArray[np.void], elapsed_rounds: float) -> NDArray[np.bool_]:
    return histories["suspension_end"].astype(np.float64) > elapsed_rounds
