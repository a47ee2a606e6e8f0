"""How much each update resembles the voters' updates: as one of a group, and as a near copy (journal/trust.md)."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import divide_or_zero, sum_in_order
from volary.aggregation.bounds import CREDIT_PER_ROUND
from volary.aggregation.kernels import Table

IGNORED_WEIGHT_RATIO = 5.0
"""A voter with at most 1 / this of an update's weight adds nothing to its similarity."""
DISCOUNT_PER_VOTER = 0.03
"""Of the most similar voter, which is ignored from 34 voters on."""
MAX_PAIR_FACTOR = 3.0
MIN_COPY_COSINE = 0.5
COPY_COSINE_SCALES = 7.0
"""A copy's cosine also exceeds this many times the typical root mean square, so alike data makes no copies."""
COPY_PENALTY = 2.0
"""At 1, equal updates would move the model as far as unrelated ones. Above it, sending copies is a loss."""


class Comparison(NamedTuple):
    cosines: Table
    """[update, voter]."""
    voters: NDArray[np.intp]

    @property
    def is_other(self) -> NDArray[np.bool_]:
        """[update, voter]. False where an update is compared with itself."""
        return np.not_equal.outer(np.arange(len(self.cosines)), self.voters)


def compute_voter_shares(voters: NDArray[np.intp], weights: Table, influences: Table) -> Table:
    """Return [update, voter]. Voters of much lower weight or of lower influence cannot make an update look similar."""
    weight_shares = np.clip(IGNORED_WEIGHT_RATIO * weights[voters] / weights[:, None] - 1, 0.0, 1.0)
    shares: Table = weight_shares * np.minimum(divide_or_zero(influences[voters], influences[:, None]), 1.0)
    return shares


def measure_similarity(
    comparison: Comparison, is_voter: NDArray[np.bool_], voter_shares: Table, relative_norms: Table
) -> Table:
    """Return the root mean square of the positive cosines, with the most similar voter discounted.

    A cosine counts more if both updates spend several rounds of credit, as trainers do that return together.
    """
    spent_rounds = np.minimum(relative_norms[:, None], relative_norms[comparison.voters]) / CREDIT_PER_ROUND
    cosines = np.maximum(comparison.cosines, 0.0) * np.clip(spent_rounds, 1.0, MAX_PAIR_FACTOR)
    supports = np.sort(cosines * voter_shares * is_voter, axis=1)
    voter_counts = np.count_nonzero(is_voter, axis=1)
    energies = supports * supports
    energies[:, -1] *= np.maximum(1 - voter_counts * DISCOUNT_PER_VOTER, 0.0)
    return np.sqrt(divide_or_zero(sum_in_order(energies), voter_counts))


def compute_copy_factors(comparison: Comparison, voter_shares: Table, cosine_scale: float) -> Table:
    """Return factors of the weights, below 1 for updates that have near copies.

    This covers what `measure_similarity` omits: pairs, and trainers of one bank.
    """
    min_cosine = max(MIN_COPY_COSINE, COPY_COSINE_SCALES * cosine_scale) if cosine_scale else 1.0
    copy_shares = np.clip(divide_or_zero(comparison.cosines - min_cosine, 1 - min_cosine), 0.0, 1.0)
    factors: Table = 1 / np.sqrt(1 + COPY_PENALTY * sum_in_order(copy_shares * voter_shares * comparison.is_other))
    return factors
