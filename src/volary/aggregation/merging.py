"""The merge: each coordinate is divided by its own contributors, so rarely touched ones keep up (journal/merge.md)."""

from volary.aggregation.arithmetic import sum_in_order
from volary.aggregation.bounds import Bounds
from volary.aggregation.kernels import Table, UpdateBatch
from volary.aggregation.record_weights import MAX_RECORD_WEIGHT
from volary.codec.layout import FloatArray

MIN_CONTRIBUTOR_SHARE = 0.35
"""The least divisor. It exceeds the attackers' share of the votes, so they cannot dilute a rare coordinate."""


def merge_updates(batch: UpdateBatch, bounds: Bounds, votes: Table, masses: Table) -> FloatArray:
    """An update counts as a contributor with its vote, and enters the sum with its vote over its mass."""
    floor = MIN_CONTRIBUTOR_SHARE * float(sum_in_order(masses)) / MAX_RECORD_WEIGHT
    return batch.merge(votes / MAX_RECORD_WEIGHT, bounds.scales / masses[:, None], bounds.limits, floor)
