"""Bounds the entries of lookup tables that few updates change (journal/bugs/attackers-outvote-one-bank.md).

Attackers can be the majority of those updates. Such an entry is therefore its largest increase minus its largest
decrease: f attackers change it no more than one, and one trainer that reads it can push back as hard as all of them.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import sum_in_order
from volary.aggregation.bounds import Bounds
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table
from volary.aggregation.spectrum import is_lookup_table
from volary.codec.layout import FloatArray

MAX_DIVISOR = 40.0
"""In updates. Only two values of a rare entry count, so a larger divisor would stop its training in large buffers."""

_PART_BLOCK_COUNT = 32
_MAX_MAGNITUDE = 2.0**64
"""Keeps the product of a value and its coefficient finite in float32."""


def bound_rare_entries(inputs: RuleInput, bounds: Bounds, votes: Table, masses: Table, change: FloatArray) -> None:
    """Overwrite those entries of the merged `change` that at most 2f updates, and at most half of them, change."""
    batch, layout = inputs.batch, inputs.batch.layout
    divisor = min(float(sum_in_order(masses)) + inputs.missing_count, MAX_DIVISOR)
    coefficients = bounds.scales * (votes / masses / divisor)[:, None]
    limits = np.minimum(bounds.limits, _MAX_MAGNITUDE)
    merged_count = int(np.count_nonzero(votes)) + inputs.missing_count
    max_contributor_count = min(2 * inputs.seal.max_byzantine_count, merged_count // 2)

    def merge_part(blocks: NDArray[np.intp]) -> None:
        tensor, (start, stop) = layout.block_tensors[blocks[0]], layout.block_offsets[[blocks[0], blocks[-1] + 1]]
        # Both are indexed by 2 * entry for increases, and 2 * entry + 1 for decreases.
        maxima, counts = np.zeros(2 * (stop - start), np.float32), np.zeros(2 * (stop - start), np.int32)
        for update in np.flatnonzero(coefficients[:, tensor]).tolist():
            indices, values = batch.decode_blocks(update, blocks)
            signed_indices = (2 * (indices - start) + (values < 0)).astype(np.intp)
            magnitudes = np.minimum(np.abs(values), np.float32(limits[update, tensor]))
            np.maximum.at(maxima, signed_indices, magnitudes * np.float32(coefficients[update, tensor]))
            np.add.at(counts, signed_indices, np.int32(1))
        is_rare = counts[::2] + counts[1::2] <= max_contributor_count
        np.subtract(maxima[::2], maxima[1::2], out=change[start:stop], where=is_rare)

    parts = []
    for tensor, (_, shape) in enumerate(layout.tensor_shapes):
        if is_lookup_table(shape):
            blocks = np.flatnonzero(layout.block_tensors == tensor)
            parts += np.split(blocks, range(_PART_BLOCK_COUNT, len(blocks), _PART_BLOCK_COUNT))
    with ThreadPoolExecutor(batch.thread_count) as executor:
        list(executor.map(merge_part, parts))
