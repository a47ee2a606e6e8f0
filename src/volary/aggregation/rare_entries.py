"""Bounds the entries of lookup tables that few updates change (journal/bugs/attackers-outvote-one-bank.md).

Attackers can be the majority of those updates. Such an entry is therefore its largest increase minus its largest
decrease: f attackers change it no more than one, and one trainer that reads it can push back as hard as all of them.
"""

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import sum_in_order
from volary.aggregation.bounds import Bounds
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table
from volary.aggregation.spectrum import is_lookup_table
from volary.codec.layout import BLOCK_SIZE, FloatArray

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
        edges = np.append(np.arange(start, stop, BLOCK_SIZE), stop).astype(np.uint32)
        entries = []
        for update in np.flatnonzero(coefficients[:, tensor]).tolist():
            indices, values = batch.decode_blocks(update, blocks)
            magnitudes = np.minimum(np.abs(values), np.float32(limits[update, tensor]))
            magnitudes *= np.float32(coefficients[update, tensor])
            entries.append((2 * (indices - start) + (values < 0), magnitudes, indices.searchsorted(edges).tolist()))
        # All updates of one block are combined at once, so that its maxima stay in the cache.
        for index in range(len(blocks) if entries else 0):
            keys = np.concatenate([keys[ends[index] : ends[index + 1]] for keys, _, ends in entries], dtype=np.intp)
            magnitudes = np.concatenate([values[ends[index] : ends[index + 1]] for _, values, ends in entries])
            keys -= 2 * index * BLOCK_SIZE
            _merge_block(keys, magnitudes, max_contributor_count, change[edges[index] : edges[index + 1]])

    # The calls are short, so threads would only contend for the interpreter lock.
    for tensor, (_, shape) in enumerate(layout.tensor_shapes):
        if is_lookup_table(shape):
            blocks = np.flatnonzero(layout.block_tensors == tensor)
            for part in np.split(blocks, range(_PART_BLOCK_COUNT, len(blocks), _PART_BLOCK_COUNT)):
                merge_part(part)


def _merge_block(keys: NDArray[np.intp], magnitudes: FloatArray, max_contributor_count: int, block: FloatArray) -> None:
    """A key is twice the index in `block`, plus 1 for a decrease."""
    maxima, counts = np.zeros(2 * len(block), np.float32), np.bincount(keys, minlength=2 * len(block))
    np.maximum.at(maxima, keys, magnitudes)
    np.putmask(block, counts[::2] + counts[1::2] <= max_contributor_count, maxima[::2] - maxima[1::2])
