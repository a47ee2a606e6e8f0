"""The merge: a weighted mean, in which the rarely changed rows of lookup tables keep up (journal/merge.md)."""

import numpy as np

from volary.aggregation.arithmetic import sum_in_order
from volary.aggregation.bounds import Bounds
from volary.aggregation.kernels import Table, UpdateBatch
from volary.aggregation.record_weights import MAX_RECORD_WEIGHT
from volary.codec.layout import FloatArray
from volary.codec.slicing import is_lookup_table

MIN_CONTRIBUTOR_SHARE = 0.2
"""A coordinate of a lookup table is divided by its own contributors, but by at least this share of the buffer."""


def merge_updates(batch: UpdateBatch, bounds: Bounds, votes: Table, masses: Table, missing_count: int) -> FloatArray:
    """An update counts as a contributor with its vote, and enters the sum with its vote over its mass.

    The mean includes `missing_count` zero updates, so f updates never supply half of it.
    """
    is_table = [is_lookup_table(shape) for _, shape in batch.layout.tensor_shapes]
    total_mass = sum_in_order(masses) + missing_count
    floors = np.where(is_table, MIN_CONTRIBUTOR_SHARE, 1.0) * total_mass / MAX_RECORD_WEIGHT
    return batch.merge(votes / MAX_RECORD_WEIGHT, bounds.scales / masses[:, None], bounds.limits, floors)
