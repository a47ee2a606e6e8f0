"""Scores that compare each update with other banks' updates and with the model's recent movement.

Each score is scale-free and divided by its threshold: honest trainers average less than 1 (journal/trust.md).
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import compute_trimmed_mean, compute_weighted_mean, divide_or_zero, sum_in_order
from volary.aggregation.arrivals import Arrivals
from volary.aggregation.kernels import Sketches, Table
from volary.protocol.roster import get_bank

TRIMMED_SHARE = 0.11
"""Above the share of the votes that 10% of the trainers hold."""
MIN_VOTER_COUNT = 3

OPPOSITION_THRESHOLD = 0.15
"""In multiples of the typical root mean square of the cosines between banks, like SIMILARITY_THRESHOLD."""
OPPOSITION_DEVIATIONS = 1.5
"""The threshold rises by this many typical absolute deviations of the buffer, like DRIFT_DEVIATIONS."""
AGREEMENT_SHARE = 0.8
"""While banks agree, opposition is measured from this share of the typical agreement."""

SIMILARITY_THRESHOLD = 1.15
IGNORED_WEIGHT_RATIO = 5.0
"""A voter with at most 1 / this of an update's weight adds nothing to its similarity."""
DISCOUNT_PER_VOTER = 0.03
"""Of the most similar voter, which is ignored from 34 voters on."""

DRIFT_THRESHOLD = 0.012
DRIFT_SHARE = 0.09
"""The threshold rises by this over sqrt(round length): one of fewer trainers is a larger part of the trend."""
DRIFT_DEVIATIONS = 0.9
LONG_TREND_ROUNDS = 10.0


class Evidence(NamedTuple):
    opposition: Table
    """Other banks' updates point against the update."""
    drift: Table
    """The model keeps moving along the update, and the trainer asks for more: an honest loss would level off."""
    similarity: Table
    """The update resembles other banks' updates more than is usual in the buffer."""


class Comparison(NamedTuple):
    cosines: Table
    """[update, voter]."""
    voters: NDArray[np.intp]


def compute_cosines(left: Sketches, right: Sketches) -> Table:
    """Return the cosine of each row of `left` with each row of `right`; 0 for a zero row."""
    norm_products = np.outer(np.sqrt(left.compute_squared_norms()), np.sqrt(right.compute_squared_norms()))
    return divide_or_zero(left.compute_products(right), norm_products)


def collect_evidence(
    comparison: Comparison, trend_cosines: Table, trainers: Sequence[str], arrivals: Arrivals, weights: Table
) -> Evidence:
    """`weights` are positive, and come from earlier buffers."""
    cosines, voters = comparison
    banks = np.unique([get_bank(trainer) for trainer in trainers], return_inverse=True)[1]
    is_voter = banks[:, None] != banks[voters]
    is_voter &= np.count_nonzero(is_voter, axis=1, keepdims=True) >= MIN_VOTER_COUNT
    votes = arrivals.masses * weights
    pair_votes = is_voter * votes[voters]
    cosine_scale = math.sqrt(_find_typical(compute_weighted_mean(cosines * cosines, pair_votes), votes))
    return Evidence(
        _score_opposition(compute_trimmed_mean(cosines, pair_votes, TRIMMED_SHARE), votes, cosine_scale),
        _score_drift(trend_cosines, votes, arrivals.round_length),
        divide_or_zero(_measure_similarity(comparison, is_voter, weights), SIMILARITY_THRESHOLD * cosine_scale),
    )


def _find_typical(values: Table, votes: Table) -> float:
    """Return the interquartile mean by votes. A plain median would give frequent submitters more than their share."""
    return float(compute_trimmed_mean(values, votes, 0.25))


def _score_opposition(agreements: Table, votes: Table, cosine_scale: float) -> Table:
    """`agreements` are trimmed means, which omit colluders' support of an attacker and their votes against others."""
    typical_agreement = _find_typical(agreements, votes)
    deviation = _find_typical(np.abs(agreements - typical_agreement), votes)
    shortfalls = min(typical_agreement, AGREEMENT_SHARE * typical_agreement) - agreements
    return divide_or_zero(shortfalls, OPPOSITION_THRESHOLD * cosine_scale + OPPOSITION_DEVIATIONS * deviation)


def _score_drift(trend_cosines: Table, votes: Table, round_length: float) -> Table:
    """At convergence merged trainers undo their own noise, so the typical cosine is negative.

    A rejected trainer's cosine is 0. Measured from a negative reference, it would never recover.
    """
    typical_cosine = _find_typical(trend_cosines, votes)
    deviation = _find_typical(np.abs(trend_cosines - typical_cosine), votes)
    threshold = DRIFT_THRESHOLD + DRIFT_SHARE / math.sqrt(round_length) + DRIFT_DEVIATIONS * deviation
    return (trend_cosines - max(typical_cosine, 0.0)) / threshold


def _measure_similarity(comparison: Comparison, is_voter: NDArray[np.bool_], weights: Table) -> Table:
    """Return the root mean square of the positive cosines.

    Voters of much lower weight and the most similar voter are discounted, so that copies of an honest update do not
    lower its weight.
    """
    voter_shares = np.clip(IGNORED_WEIGHT_RATIO * weights[comparison.voters] / weights[:, None] - 1, 0.0, 1.0)
    supports = np.sort(np.maximum(comparison.cosines, 0.0) * voter_shares * is_voter, axis=1)
    voter_counts = np.count_nonzero(is_voter, axis=1)
    energies = supports * supports
    energies[:, -1] *= np.maximum(1 - voter_counts * DISCOUNT_PER_VOTER, 0.0)
    return np.sqrt(divide_or_zero(sum_in_order(energies), voter_counts))
