"""The cosines of a buffer's updates, and the statistics that the filter takes from them."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import compute_trimmed_mean, compute_weighted_quantile, divide_or_zero, sum_in_order
from volary.aggregation.bounds import Bounds
from volary.aggregation.evidence import TRIMMED_SHARE
from volary.aggregation.kernels import Table, UpdateBatch
from volary.aggregation.similarity import COPY_DISTANCE_SHARE, Comparison, find_nearest_distances

FULL_TENSOR_SIZE = 2000
"""Tensors of at least this size count equally in a cosine, and smaller ones in proportion to their size."""
MIN_COSINE_SCALE = 0.01
"""About the standard error of a sketched cosine."""
MAX_EXPECTED_AGREEMENT = 0.45
"""In spreads. However well the other updates agree, one that is orthogonal to them has at most this opposition."""
COHESION_PEER_SHARE = 2 / 3
"""Of f. The other attackers may be in an update's own bank."""
TOLERATED_GAP_RATIO = 2.0
GAP_RATIO_NOISE = 4.0
"""Over f, this is tolerated too, since a gap between few cosines is noisy."""


class Statistics(NamedTuple):
    oppositions: Table
    """How far each update's agreement with other banks is below the typical one, in typical magnitudes of a cosine."""
    cohesions: Table
    """How much more than is tolerated each update resembles a group of at most f updates of other banks."""
    is_agreeing: bool
    """Whether the typical update shares a direction with those of other banks."""
    spread: float
    """The typical magnitude of a cosine between two banks' updates."""


def compute_tensor_factors(batch: UpdateBatch, bounds: Bounds, budgets: Table) -> tuple[Table, float]:
    """Divide each tensor by its norm bound, so that no tensor with a small norm can hide an attack.

    `budgets` are the multiples of those bounds that the updates may spend. Also return the norm of one budget.
    """
    norm_bounds = (bounds.scales * np.sqrt(batch.statistics.squared_norms) / budgets[:, None]).max(axis=0)
    shares = np.minimum(np.diff(batch.layout.offsets) / FULL_TENSOR_SIZE, 1.0) * (norm_bounds > 0)
    return divide_or_zero(np.sqrt(shares), norm_bounds), math.sqrt(sum_in_order(shares))


def compute_statistics(
    comparison: Comparison, votes: Table, spent_shares: Table, is_trusted: NDArray[np.bool_], byzantine_count: int
) -> Statistics:
    """Any `byzantine_count` updates hold less than half of the `votes`.

    An update counts as a peer with its spent share, and a distrusted one only for its like. So a negligible or rejected
    copy cannot frame its author.
    """
    cosines, pair_votes = comparison.cosines, comparison.is_other_bank * votes[comparison.voters]
    agreements = compute_trimmed_mean(cosines, pair_votes, TRIMMED_SHARE)
    spread = _find_scale(compute_trimmed_mean(np.abs(cosines), pair_votes, TRIMMED_SHARE), votes)
    typical = compute_weighted_quantile(agreements, votes, 0.5)
    expected = min(typical, MAX_EXPECTED_AGREEMENT * spread)

    is_peer = comparison.is_other_bank & (is_trusted[comparison.voters] | ~is_trusted[:, None])
    peer_shares = np.where(is_peer, np.minimum(spent_shares[comparison.voters], 1.0), 0.0)
    gaps = _compute_gaps(comparison, agreements, peer_shares, byzantine_count)
    tolerated_ratio = TOLERATED_GAP_RATIO + GAP_RATIO_NOISE / max(byzantine_count, 1)
    cohesions = gaps / (tolerated_ratio * _find_scale(gaps, votes))
    return Statistics((expected - agreements) / spread, cohesions, typical > expected, spread)


def _find_scale(values: Table, votes: Table) -> float:
    return max(compute_weighted_quantile(values, votes, 0.5), MIN_COSINE_SCALE)


def _compute_gaps(comparison: Comparison, agreements: Table, peer_shares: Table, byzantine_count: int) -> Table:
    """Return the mean of each update's largest cosines, minus the largest one that f attackers cannot supply.

    A direction that over f updates share therefore leaves no gap.
    """
    voters = comparison.voters
    rank = round(byzantine_count * len(voters) / len(agreements))
    if not 2 <= rank < len(voters):
        return np.zeros(len(agreements))
    ordered = np.sort((comparison.cosines - agreements[:, None]) * peer_shares)[:, ::-1]
    peer_count = round(COHESION_PEER_SHARE * rank)
    return np.asarray(sum_in_order(ordered[:, :peer_count]) / peer_count - ordered[:, rank])


def count_copies(comparison: Comparison, trusted_shares: Table, byzantine_count: int) -> Table:
    """Return the norm budgets that each update and its near copies spend together."""
    distances, voters = 1 - comparison.cosines, comparison.voters
    max_distances = COPY_DISTANCE_SHARE * find_nearest_distances(comparison, distances, byzantine_count)
    copy_shares = np.clip(divide_or_zero(max_distances - distances, max_distances), 0.0, 1.0)
    return trusted_shares + sum_in_order(copy_shares * trusted_shares[voters]) * (len(trusted_shares) / len(voters))
