"""The coordinates that one participant of a step holds.

A rule's vectors have only the shard's values: those of each held slice in turn. With one slice, that is the flat model,
unless the slice is compact.
"""

import functools
import math
from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate, pairwise
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import Table
from volary.aggregation.exchange import Arrays, Collective, Exchange, Reduction
from volary.aggregation.threads import Job, map_in_threads, run_jobs
from volary.codec import _native
from volary.codec.layout import BLOCK_SIZE, FloatArray, Layout
from volary.codec.slicing import Slice, create_slices

R = TypeVar("R")

_CHUNK_BLOCK_COUNT = 2
"""Of one part. A chunk's values are rounded together, so that its sums are exact."""


class Shard:
    def __init__(
        self,
        layout: Layout,
        slice_count: int = 1,
        exchange: Exchange | None = None,
        thread_count: int = 1,
        is_condensed: bool = False,
    ) -> None:
        """`is_condensed` selects fewer and smaller exchanges, which participants of rule version 8 cannot read."""
        self.is_condensed = is_condensed and slice_count > 1
        self.layout, self.slice_count, self.thread_count = layout, slice_count, thread_count
        self.collective = Collective(slice_count, exchange, self.is_condensed)
        self.all_slices = create_slices(layout, slice_count)
        self.set_slices([self.all_slices[index] for index in self.collective.held_slices])

    def set_slices(self, slices: Sequence[Slice]) -> None:
        """`slices` are the held ones, each whole or compact. Earlier vectors of values become invalid."""
        self.slices = slices
        self._offsets = (0, *accumulate(model_slice.size for model_slice in slices))
        self.size = self._offsets[-1]

    def split_values(self, values: FloatArray) -> list[FloatArray]:
        """Return a view of the shard's `values` for each held slice."""
        return [values[start:stop] for start, stop in zip(self._offsets, self._offsets[1:], strict=False)]

    def list_parts(self, values: FloatArray) -> list[tuple[int, FloatArray]]:
        """Return (tensor index, view of `values`). A tensor occurs once for each held slice that has a part of it."""
        return [
            (part.tensor, slice_values[part.values])
            for model_slice, slice_values in zip(self.slices, self.split_values(values), strict=True)
            for part in model_slice.parts
        ]

    def update_parts(self, function: Callable[[int, FloatArray], object], values: FloatArray) -> None:
        """Call `function` in threads with a tensor index and a view, on disjoint ranges that cover all `values`."""

        def create_job(tensor: int, part: FloatArray) -> Job:
            return Job(lambda start, stop: function(tensor, part[start:stop]), len(part), len(part) // 2)

        run_jobs([create_job(*part) for part in self.list_parts(values)], self.thread_count)

    def submit_tensor_sums(self, values: FloatArray) -> Callable[[], Table]:
        """Return a function that returns two rows: each tensor's absolute sum and its squared norm."""
        chunk_lists = [_list_chunks(self.all_slices[index]) for index in self.collective.held_slices]
        chunk_sums = [np.empty((len(chunks.lengths), 2)) for chunks in chunk_lists]

        def create_job(model_slice: Slice, values: FloatArray, chunks: _Chunks, sums: Table) -> Job:
            offsets = model_slice.value_offsets[chunks.first_blocks]
            table = np.column_stack([offsets[:-1], offsets[1:], chunks.lengths])
            return Job(
                lambda start, stop: _native.measure_chunks(values, table[start:stop], sums[start:stop]),
                len(table),
                len(values) // 2,
            )

        def combine(partials: Sequence[Arrays]) -> Arrays:
            sums = np.zeros((2, len(self.layout.names)))
            for model_slice, (results,) in zip(self.all_slices, partials, strict=True):
                sums[:, model_slice.tensors] += results.T
            return [sums]

        jobs = map(create_job, self.slices, self.split_values(values), chunk_lists, chunk_sums)
        run_jobs(list(jobs), self.thread_count)
        partials = [
            [np.array([_add_chunks(sums[start:stop]) for start, stop in pairwise(chunks.firsts)])]
            for chunks, sums in zip(chunk_lists, chunk_sums, strict=True)
        ]
        get_result = self.collective.submit_reduction(Reduction(partials, combine))
        return lambda: get_result()[0]

    def map_in_threads(self, function: Callable[..., R], *arguments: Iterable[Any]) -> list[R]:
        """`function` must not use the collective, whose calls have a fixed order."""
        return map_in_threads(function, arguments, self.thread_count)


def measure_part(values: FloatArray) -> Table:
    """Return one whole part's terms of `Shard.submit_tensor_sums`."""
    offsets = np.append(np.arange(0, len(values), _CHUNK_BLOCK_COUNT * BLOCK_SIZE), len(values)).astype(np.uint32)
    sums = np.empty((len(offsets) - 1, 2))
    _native.measure_chunks(values, np.column_stack([offsets[:-1], offsets[1:], np.diff(offsets)]), sums)
    return _add_chunks(sums)


def _add_chunks(sums: Table) -> Table:
    return np.array(list(map(math.fsum, sums.T.tolist())))


class _Chunks(NamedTuple):
    first_blocks: NDArray[np.intp]
    """Of each chunk within the slice, followed by the number of blocks."""
    lengths: NDArray[np.uint32]
    firsts: list[int]
    """Each part's first chunk, followed by the number of chunks."""


@functools.lru_cache(maxsize=256)
def _list_chunks(model_slice: Slice) -> _Chunks:
    block_parts = model_slice.block_table[:, 1]
    positions = np.arange(len(block_parts)) - np.searchsorted(block_parts, block_parts)
    starts = np.flatnonzero(positions % _CHUNK_BLOCK_COUNT == 0)
    first_blocks = np.append(starts, len(block_parts))
    firsts = np.searchsorted(block_parts[starts], np.arange(len(model_slice.parts) + 1))
    return _Chunks(first_blocks, np.diff(model_slice.value_offsets[first_blocks]), firsts.tolist())
