"""Bounds the entries of lookup tables that few updates change (journal/bugs/attackers-outvote-one-bank.md).

Attackers can be the majority of those updates. Such an entry is therefore its largest increase minus its largest
decrease: f attackers change it no more than one, and one trainer that reads it can push back as hard as all of them.
"""

import numpy as np

from volary.aggregation.arithmetic import sum_in_order
from volary.aggregation.bounds import Bounds
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table
from volary.aggregation.spectrum import is_lookup_table
from volary.codec.layout import FloatArray

MAX_DIVISOR = 40.0
"""In updates. Only two values of a rare entry count, so a larger divisor would stop its training in large buffers."""

_MAX_MAGNITUDE = 2.0**64
"""Keeps the product of a value and its coefficient finite in float32."""


def bound_rare_entries(inputs: RuleInput, bounds: Bounds, votes: Table, masses: Table, change: FloatArray) -> None:
    """Overwrite those entries of the merged `change` that at most 2f updates, and at most half of them, change."""
    batch = inputs.batch
    divisor = min(float(sum_in_order(masses)) + inputs.missing_count, MAX_DIVISOR)
    coefficients = bounds.scales * (votes / masses / divisor)[:, None]
    limits = np.minimum(bounds.limits, _MAX_MAGNITUDE)
    merged_count = int(np.count_nonzero(votes)) + inputs.missing_count
    max_contributor_count = min(2 * inputs.seal.max_byzantine_count, merged_count // 2)
    is_table = [is_lookup_table(shape) for _, shape in batch.layout.tensor_shapes]
    batch.replace_rare_entries(np.where(is_table, coefficients, 0), limits, max_contributor_count, change)
