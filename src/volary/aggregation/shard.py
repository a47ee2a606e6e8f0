"""The coordinates that one participant of a step holds.

A rule's vectors have only the shard's values: those of each held slice in turn. With one slice, that is the flat model.
"""

from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.exchange import Arrays, Collective, Exchange, Reduction
from volary.codec.layout import FloatArray, Layout
from volary.codec.slicing import Slice, create_slices
from volary.codec.sparse import decode_sparse
from volary.protocol.encoding import Buffer

R = TypeVar("R")


class Shard:
    def __init__(
        self, layout: Layout, slice_count: int = 1, exchange: Exchange | None = None, thread_count: int = 1
    ) -> None:
        self.layout, self.slice_count, self.thread_count = layout, slice_count, thread_count
        self.collective = Collective(slice_count, exchange)
        self.all_slices = create_slices(layout, slice_count)
        self.slices = [self.all_slices[index] for index in self.collective.held_slices]
        self._offsets = (0, *accumulate(model_slice.size for model_slice in self.slices))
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

    def sum_by_tensor(
        self, function: Callable[[FloatArray], Sequence[float]], values: FloatArray, result_count: int
    ) -> NDArray[np.float64]:
        """Return [result, tensor]: the `result_count` results of `function`, summed over all parts of each tensor."""

        def measure_slice(model_slice: Slice, slice_values: FloatArray) -> Arrays:
            return [np.array([function(slice_values[part.values]) for part in model_slice.parts])]

        def combine(partials: Sequence[Arrays]) -> Arrays:
            sums = np.zeros((result_count, len(self.layout.names)))
            for model_slice, (results,) in zip(self.all_slices, partials, strict=True):
                sums[:, model_slice.tensors] += results.T
            return [sums]

        partials = self.map_in_threads(measure_slice, self.slices, self.split_values(values))
        return self.collective.run_reduction(Reduction(partials, combine))[0]

    def decode_payload(self, payload: Buffer) -> tuple[NDArray[np.integer[Any]], FloatArray]:
        """Return the entries of a whole `payload` that lie in the shard, with indices into the shard's values."""
        indices, values = decode_sparse(self.layout, payload)
        if self.slice_count == 1 and self.slices:
            return indices, values
        block_starts, block_offsets = np.full(self.layout.block_count, -self.layout.size), self.layout.block_offsets
        for model_slice, offset in zip(self.slices, self._offsets, strict=False):
            block_starts[model_slice.blocks] = offset + model_slice.value_offsets[:-1].astype(np.int64)
        held_indices = indices + np.repeat(
            block_starts - block_offsets[:-1], np.diff(np.searchsorted(indices, block_offsets))
        )
        return held_indices[held_indices >= 0], values[held_indices >= 0]

    def map_in_threads(self, function: Callable[..., R], *arguments: Iterable[Any]) -> list[R]:
        """`function` must not use the collective, whose calls have a fixed order."""
        if self.thread_count == 1:
            return list(map(function, *arguments))
        with ThreadPoolExecutor(self.thread_count) as executor:
            return list(executor.map(function, *arguments))
