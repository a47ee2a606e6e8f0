"""Limits on the weight of updates that nobody opposes (journal/conflict-penalty.md).

Such updates may teach a new fraud pattern or an attack, and no statistic tells which. So these limits have no memory
and reject nobody. A weight falls with the square of the excess, so exceeding a tolerance gains nothing.
"""

import numpy as np

from volary.aggregation.kernels import Table
from volary.aggregation.rule8.filter.similarity import Statistics

TOLERATED_ALIGNMENT_RATIO = 1.3
"""Times the tolerance of `score_alignment`, which is meant for a mean over many updates."""
MIN_ALIGNMENT_FACTOR = 0.1


def compute_cohesion_factors(statistics: Statistics, byzantine_count: int) -> Table:
    """Limit a minority that shares a direction. It keeps the weight of one trainer."""
    return _limit_excess(statistics.cohesions, 1 / max(byzantine_count, 1))


def compute_alignment_factors(alignment_ratios: Table) -> Table:
    """Limit a trainer that keeps asking for more of the model's recent movement."""
    return _limit_excess(alignment_ratios / TOLERATED_ALIGNMENT_RATIO, MIN_ALIGNMENT_FACTOR)


def _limit_excess(ratios: Table, min_factor: float) -> Table:
    excesses = np.maximum(ratios, 1.0)
    return np.asarray(np.maximum(1 / (excesses * excesses), min_factor))
