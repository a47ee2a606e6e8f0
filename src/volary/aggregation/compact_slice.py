"""A slice without the parts of lookup tables that nothing changes (journal/step-speed.md).

Invariant: an omitted value would be 0 throughout the step, so no result depends on which values are omitted.
"""

import functools
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import BLOCK_SIZE, Layout
from volary.codec.slicing import Slice, is_lookup_table

SPAN_SIZE = 16
"""Consecutive coordinates of a block that are held or omitted together, as in native/batch.h."""
BLOCK_SPAN_COUNT = BLOCK_SIZE // SPAN_SIZE


@dataclass(frozen=True, eq=False)
class CompactSlice(Slice):
    """Its values are those of its spans. Zeros fill the last span of a tensor."""

    spans: NDArray[np.uint16]
    """Each span's index within its block."""

    def convert_to_flat(self, indices: NDArray[np.uint32]) -> NDArray[np.uint32]:
        counts = np.diff(np.searchsorted(indices, self.value_offsets))
        offsets = self.spans.take(indices // SPAN_SIZE) * SPAN_SIZE + (indices & (SPAN_SIZE - 1))
        return np.asarray(np.repeat(self.flat_offsets, counts) + offsets)


@functools.lru_cache(maxsize=8)
def find_table_blocks(layout: Layout) -> NDArray[np.bool_]:
    """Return whether each block belongs to a trained lookup table."""
    is_table = np.array([is_lookup_table(shape) for _, shape in layout.tensor_shapes]) & ~layout.is_state
    return np.asarray(is_table[layout.block_tensors])


def compact_slice(model_slice: Slice, is_sparse: NDArray[np.bool_], marks: NDArray[np.bool_]) -> Slice:
    """Omit the spans without `marks`, which is [block, span] and is overwritten, from the blocks with `is_sparse`."""
    if not is_sparse.any():
        return model_slice
    lengths = np.diff(model_slice.value_offsets)
    marks[~is_sparse] = np.arange(0, BLOCK_SIZE, SPAN_SIZE) < lengths[~is_sparse, None]
    spans = np.flatnonzero(marks)
    value_offsets = SPAN_SIZE * np.searchsorted(spans, BLOCK_SPAN_COUNT * np.arange(len(lengths) + 1)).astype(np.uint32)
    value_stops = value_offsets[:-1] + np.minimum(np.diff(value_offsets), lengths)
    firsts = np.searchsorted(model_slice.block_table[:, 1], np.arange(len(model_slice.parts) + 1))
    bounds = zip(
        model_slice.parts, value_offsets[firsts[:-1]].tolist(), value_stops[firsts[1:] - 1].tolist(), strict=True
    )
    return CompactSlice(
        blocks=model_slice.blocks,
        value_offsets=value_offsets,
        parts=tuple(part._replace(values=slice(start, stop)) for part, start, stop in bounds),
        tensors=model_slice.tensors,
        block_table=np.column_stack([model_slice.block_table[:, :2], value_offsets[:-1]]),
        flat_offsets=model_slice.flat_offsets,
        spans=(spans & (BLOCK_SPAN_COUNT - 1)).astype(np.uint16),
    )
