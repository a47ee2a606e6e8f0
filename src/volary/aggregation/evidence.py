"""Scores that compare each update with other banks' updates and with the model's recent movement.

Each score is scale-free and divided by its threshold: honest trainers average less than 1 (journal/trust.md).
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from volary.aggregation.arithmetic import compute_trimmed_mean, compute_weighted_mean, divide_or_zero
from volary.aggregation.arrivals import Arrivals
from volary.aggregation.kernels import Sketches, Table
from volary.aggregation.similarity import Comparison, compute_copy_factors, compute_voter_shares, measure_similarity
from volary.protocol.roster import get_bank

TRIMMED_SHARE = 0.11
"""Above the share of the votes that 10% of the trainers hold."""
MIN_VOTER_COUNT = 3

AGREEMENT_SHARE = 0.8
"""While the typical agreement is positive, a shortfall is measured from this share of it."""


class Threshold(NamedTuple):
    base: float
    trainer_share: float
    """Over sqrt(round length): each of fewer trainers has a larger effect on the model and the others."""
    deviations: float
    """Times the typical absolute deviation in the buffer, so that the threshold follows the heterogeneity."""


OPPOSITION_THRESHOLD = Threshold(0.05, 1.5, 1.5)
TREND_THRESHOLD = Threshold(0.012, 0.12, 0.9)
DRIFT_THRESHOLD_FACTOR = 1.3
REVERSAL_SHARE = 0.65
"""Like AGREEMENT_SHARE, for the cosine with the trend."""
SMALL_BUFFER_SIZE = 28
REVERSAL_SHARE_RISE = 0.3
"""As the buffer shrinks from SMALL_BUFFER_SIZE to 0. Few cosines reveal less collusion, so reversal must do more."""
MIN_DESCENT_COSINE = 0.35
"""In typical root mean squares of the cosines. Where few directions matter, a majority follows the trend for good."""
LONG_TREND_ROUNDS = 10.0

SIMILARITY_THRESHOLD = Threshold(0.05, 0.0, 1.2)
MAX_SIMILARITY = 1.15
"""The highest threshold. Like OPPOSITION_THRESHOLD, in multiples of the typical root mean square of the cosines."""
REGULAR_TOLERANCE = 0.4
"""Raises the threshold for a trainer that submits at most once per round. The holders of a pattern that the model has
lost resemble each other, and lowering their weight would keep it lost."""


class Evidence(NamedTuple):
    opposition: Table
    """Other banks' updates point against the update. Trimming omits the votes of f colluders, for or against."""
    reversal: Table
    """The update points against the model's movement. In a small buffer this is less noisy than opposition."""
    drift: Table
    """The model keeps moving along the update, and the trainer asks for more: an honest loss would level off."""
    similarity: Table
    """The update resembles other banks' updates more than is usual in the buffer."""


def compute_cosines(left: Sketches, right: Sketches) -> Table:
    """Return the cosine of each row of `left` with each row of `right`; 0 for a zero row."""
    norm_products = np.outer(np.sqrt(left.compute_squared_norms()), np.sqrt(right.compute_squared_norms()))
    return divide_or_zero(left.compute_products(right), norm_products)


def collect_evidence(
    comparison: Comparison,
    trend_cosines: Table,
    trainers: Sequence[str],
    arrivals: Arrivals,
    weights: Table,
    relative_norms: Table,
) -> tuple[Evidence, Table]:
    """Return the scores and the copy factors. `weights` are positive, and come from earlier buffers.

    A vote costs norm, or negligible updates could set the typical values and imitate honest trainers for free. It
    shrinks after a pause, or f trainers that return together would hold a quarter of the votes.
    """
    cosines, voters = comparison
    influences = arrivals.compute_influences(relative_norms)
    banks = np.unique([get_bank(trainer) for trainer in trainers], return_inverse=True)[1]
    is_voter = banks[:, None] != banks[voters]
    is_voter &= np.count_nonzero(is_voter, axis=1, keepdims=True) >= MIN_VOTER_COUNT
    votes = arrivals.masses * weights * influences / np.maximum(arrivals.intervals, 1.0)
    pair_votes = is_voter * votes[voters]
    compared_votes = votes * is_voter.any(axis=1)
    cosine_scale = math.sqrt(_find_typical(compute_weighted_mean(cosines * cosines, pair_votes), compared_votes))
    agreements = divide_or_zero(compute_trimmed_mean(cosines, pair_votes, TRIMMED_SHARE), cosine_scale)
    opposition = _score_opposition(agreements, votes, arrivals.round_length)
    reversal, drift = _score_trend(trend_cosines, votes, arrivals.round_length, cosine_scale)
    voter_shares = compute_voter_shares(voters, weights, influences)
    similarities = divide_or_zero(measure_similarity(comparison, is_voter, voter_shares, relative_norms), cosine_scale)
    typical_similarity, unit = _find_reference(
        similarities, compared_votes, SIMILARITY_THRESHOLD, arrivals.round_length
    )
    tolerances = 1 + REGULAR_TOLERANCE * np.maximum(2 * arrivals.masses - 1, 0.0)
    similarity = similarities / (tolerances * min(typical_similarity + unit, MAX_SIMILARITY))
    return Evidence(opposition, reversal, drift, similarity), compute_copy_factors(
        comparison, voter_shares, cosine_scale
    )


def _find_typical(values: Table, votes: Table) -> float:
    """Return the interquartile mean by votes. A plain median would give frequent submitters more than their share."""
    return float(compute_trimmed_mean(values, votes, 0.25))


def _find_reference(values: Table, votes: Table, threshold: Threshold, round_length: float) -> tuple[float, float]:
    """Return the typical value, and the distance from it that scores 1."""
    typical_value = _find_typical(values, votes)
    deviation = _find_typical(np.abs(values - typical_value), votes)
    unit = threshold.base + threshold.trainer_share / math.sqrt(round_length) + threshold.deviations * deviation
    return typical_value, unit


def _score_opposition(agreements: Table, votes: Table, round_length: float) -> Table:
    typical_agreement, unit = _find_reference(agreements, votes, OPPOSITION_THRESHOLD, round_length)
    return (min(typical_agreement, AGREEMENT_SHARE * typical_agreement) - agreements) / unit


def _score_trend(trend_cosines: Table, votes: Table, round_length: float, cosine_scale: float) -> tuple[Table, Table]:
    """Return reversal and drift. Neither may follow from a low weight, or an honest trainer would never recover.

    The model moves away from a trainer whose weight falls, so reversal counts only in a common descent. At
    convergence merged trainers undo their own noise and the typical cosine is negative, while a rejected trainer's
    is 0, so drift is measured from 0 at least.
    """
    typical_cosine, unit = _find_reference(trend_cosines, votes, TREND_THRESHOLD, round_length)
    descent_share = min(max(2 * (typical_cosine - MIN_DESCENT_COSINE * cosine_scale) / unit - 1, 0.0), 1.0)
    expected_share = REVERSAL_SHARE + REVERSAL_SHARE_RISE * max(1 - len(votes) / SMALL_BUFFER_SIZE, 0.0)
    reversal = descent_share * (expected_share * typical_cosine - trend_cosines) / unit
    return reversal, (trend_cosines - max(typical_cosine, 0.0)) / (DRIFT_THRESHOLD_FACTOR * unit)
