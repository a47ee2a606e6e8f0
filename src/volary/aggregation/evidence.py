"""Scores that compare each update with other banks' updates and with the model's recent movement.

Each score is scale-free, and divided by its threshold: honest trainers average less than 1.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import compute_median, compute_trimmed_mean, compute_weighted_mean, divide_or_zero
from volary.aggregation.kernels import Sketches, Table
from volary.protocol.roster import get_bank

OPPOSITION_THRESHOLD = 0.4
"""In multiples of the typical root mean square of cosines between banks, like the next."""
SIMILARITY_THRESHOLD = 1.15
DRIFT_THRESHOLD = 0.04
DRIFT_DEVIATIONS = 1.5
"""The drift threshold rises by this many median absolute deviations."""
AGREEMENT_SHARE = 0.5
"""While banks agree, an update is opposed if it gets less than this share of the median agreement."""
TRIMMED_SHARE = 0.11
"""Above the share of the votes that 10% of the trainers hold."""
MIN_VOTER_COUNT = 3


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
    comparison: Comparison, trend_cosines: Table, trainers: Sequence[str], masses: Table, trusts: Table
) -> Evidence:
    cosines, voters = comparison
    banks = np.unique([get_bank(trainer) for trainer in trainers], return_inverse=True)[1]
    is_voter = banks[:, None] != banks[voters]
    is_voter &= np.count_nonzero(is_voter, axis=1, keepdims=True) >= MIN_VOTER_COUNT
    votes = is_voter * (masses * trusts)[voters]
    cosine_scale = math.sqrt(compute_median(compute_weighted_mean(cosines * cosines, votes)))
    return Evidence(
        divide_or_zero(_measure_opposition(cosines, votes), OPPOSITION_THRESHOLD * cosine_scale),
        _score_drift(trend_cosines),
        divide_or_zero(_measure_similarity(comparison, is_voter, trusts), SIMILARITY_THRESHOLD * cosine_scale),
    )


def _measure_opposition(cosines: Table, votes: Table) -> Table:
    """Trimming removes the support of an attacker's colluders, and their votes against an honest trainer."""
    agreements = compute_trimmed_mean(cosines, votes, TRIMMED_SHARE)
    median_agreement = compute_median(agreements)
    return min(median_agreement, AGREEMENT_SHARE * median_agreement) - agreements


def _measure_similarity(comparison: Comparison, is_voter: NDArray[np.bool_], trusts: Table) -> Table:
    """A less trusted voter counts less, so a rejected trainer cannot lower another's weight by copying its update."""
    relative_trusts = np.minimum(trusts[comparison.voters] / trusts[:, None], 1.0)
    supports = np.maximum(comparison.cosines, 0.0)
    return np.sqrt(compute_weighted_mean(supports * supports * relative_trusts, is_voter.astype(np.float64)))


def _score_drift(trend_cosines: Table) -> Table:
    excesses = trend_cosines - compute_median(trend_cosines)
    return excesses / (DRIFT_THRESHOLD + DRIFT_DEVIATIONS * compute_median(np.abs(excesses)))
