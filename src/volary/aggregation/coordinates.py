"""The updates' values by coordinate, for order statistics."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import Table
from volary.aggregation.slice_kernels import SliceBatch

T = TypeVar("T")

_PART_ENTRY_COUNT = 2**22
"""One thread decodes consecutive blocks with about this many entries at a time."""
_MAX_DENSE_VALUE_COUNT = 2**22


def map_coordinates(
    function: Callable[[NDArray[np.intp], Table], T],
    batch: SliceBatch,
    is_selected: NDArray[np.bool_],
    byzantine_count: int,
) -> list[T]:
    """Call `function` on indices into the slice's values and on their entries as [coordinate, update], in parts.

    An absent entry is 0. `is_selected` is by tensor. A coordinate with at most `byzantine_count` contributors is left
    out. The parts do not depend on the thread count.
    """
    entry_counts = batch.entry_counts.sum(axis=0, dtype=np.int64)
    entry_counts *= is_selected[batch.layout.block_tensors[batch.model_slice.blocks]]
    blocks = np.flatnonzero(entry_counts > byzantine_count)
    part_starts = np.flatnonzero(np.diff(np.cumsum(entry_counts[blocks]) // _PART_ENTRY_COUNT)) + 1

    def map_part(part: NDArray[np.intp]) -> list[T]:
        return [function(*table) for table in _gather_tables(batch, part, byzantine_count)]

    with ThreadPoolExecutor(batch.thread_count) as executor:
        parts = filter(len, np.split(blocks, part_starts))
        return [result for results in executor.map(map_part, parts) for result in results]


def _gather_tables(
    batch: SliceBatch, blocks: NDArray[np.intp], byzantine_count: int
) -> Iterator[tuple[NDArray[np.intp], Table]]:
    start, stop = batch.model_slice.value_offsets[[blocks[0], blocks[-1] + 1]]
    entries = batch.decode_blocks(blocks)
    contributor_counts = np.zeros(stop - start, np.int32)
    for indices, _ in entries:
        indices -= start
        contributor_counts[indices] += 1
    candidates = np.flatnonzero(contributor_counts > byzantine_count)
    stride = max(1, _MAX_DENSE_VALUE_COUNT // batch.update_count)
    # A coordinate that is left out maps to an extra column, which is then dropped.
    columns = np.full(stop - start, -1, np.int32)
    columns[candidates] = np.arange(len(candidates)) % stride
    limits = np.append(candidates[::stride], stop - start).astype(np.uint32)
    entry_limits = [np.searchsorted(indices, limits) for indices, _ in entries]
    for index in range(len(limits) - 1):
        coordinates = candidates[index * stride : (index + 1) * stride]
        table = np.zeros((batch.update_count, len(coordinates) + 1), np.float32)
        for row, (indices, values), offsets in zip(table, entries, entry_limits, strict=True):
            in_range = slice(offsets[index], offsets[index + 1])
            row[columns[indices[in_range]]] = values[in_range]
        yield coordinates + start, np.ascontiguousarray(table[:, :-1].T, np.float64)
