"""The merge: each coordinate is divided by its own contributors, so rarely touched ones keep up (journal/merge.md)."""

from volary.aggregation.arithmetic import compute_median, divide_or_zero, sum_in_order
from volary.aggregation.bounds import Bounds
from volary.aggregation.kernels import Table, UpdateBatch
from volary.codec.layout import FloatArray

EARLY_FLOOR = 0.25
"""The least divisor, as a share of the buffer's votes, while the coherence is at least EARLY_COHERENCE."""
LATE_FLOOR = 0.5
"""The same at a coherence of 0, where a coordinate with few contributors is mostly one bank's noise."""
EARLY_COHERENCE = 0.05
MIN_VOTE_SHARE = 0.5
"""The divisor assumes at least this mean weight, so that a buffer of distrusted updates is not scaled back up."""
FULL_CONTRIBUTION_SHARE = 0.5
"""An entry below this share of the typical magnitude counts as a fraction of a contributor."""


def merge_updates(batch: UpdateBatch, bounds: Bounds, weights: Table, masses: Table, coherence: float) -> FloatArray:
    """Every update enters with its weight, and counts as a contributor with its weight times its mass."""
    votes = weights * masses
    vote_total = max(float(sum_in_order(votes)), MIN_VOTE_SHARE * float(sum_in_order(masses)))
    floor = LATE_FLOOR + (EARLY_FLOOR - LATE_FLOOR) * min(max(coherence / EARLY_COHERENCE, 0.0), 1.0)
    statistics = batch.statistics
    mean_magnitudes = divide_or_zero(sum_in_order(statistics.absolute_sums), statistics.entry_counts.sum(axis=1))
    full_magnitude = FULL_CONTRIBUTION_SHARE * compute_median(mean_magnitudes)
    return batch.merge(votes, bounds.scales / masses[:, None], bounds.limits, floor * vote_total, full_magnitude)
