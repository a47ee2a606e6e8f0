"""The native kernels on one slice of a buffer's payloads. Tables have one column for each of the slice's tensors."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from volary.aggregation.arithmetic import Table
from volary.aggregation.sketches import Sketches
from volary.codec import _native
from volary.codec.layout import FloatArray, Layout
from volary.codec.slicing import Slice
from volary.protocol.encoding import Buffer

MAX_FACTOR = 2.0**128
_MAX_BOUND = 2.0**126
_SKETCH_SUM_EXPONENT = 29
_TASKS_PER_THREAD = 4
_STATISTIC_COUNT = 4
"""Members of the C type Statistics: squared norm, absolute sum, largest magnitude and entry count."""


class SliceBatch:
    def __init__(self, layout: Layout, model_slice: Slice, payloads: Sequence[Buffer], thread_count: int) -> None:
        """Each payload is the slice's piece. It has no blocks until `index_blocks` finds them."""
        self.layout, self.model_slice, self.thread_count = layout, model_slice, thread_count
        self._payloads = tuple(payloads)
        self.positions = np.zeros((len(payloads), len(model_slice.blocks)), np.uint32)
        self.entry_counts = np.zeros(self.positions.shape, np.uint16)
        self.is_valid = np.zeros(len(payloads), np.bool_)
        self.statistics = np.zeros((len(payloads), len(model_slice.tensors), _STATISTIC_COUNT))

    @property
    def update_count(self) -> int:
        return len(self._payloads)

    def index_blocks(self) -> None:
        """Find the blocks of each payload. It is valid if its block headers are, and all its blocks are the slice's."""
        self._run_kernel(_native.index_updates, self.update_count, self.entry_counts, self.is_valid)

    def insert_updates(self, rows: NDArray[np.intp], whole: "SliceBatch") -> None:
        """Replace the updates at `rows` with those of `whole`, which is indexed and has every block of the layout."""
        payloads, blocks = list(self._payloads), self.model_slice.blocks
        for row, payload in zip(rows.tolist(), whole._payloads, strict=True):
            payloads[row] = payload
        self._payloads, self.is_valid[rows] = tuple(payloads), whole.is_valid
        self.positions[rows], self.entry_counts[rows] = whole.positions[:, blocks], whole.entry_counts[:, blocks]

    def scan_blocks(self) -> None:
        """Decode the blocks, fill `statistics`, and clear `is_valid` for a malformed block."""
        self._run_kernel(_native.scan_updates, self.update_count, self.statistics, self.is_valid)

    def clear_updates(self, is_cleared: NDArray[np.bool_]) -> None:
        self.positions[is_cleared] = self.entry_counts[is_cleared] = self.statistics[is_cleared] = 0

    def retain_updates(self, indices: NDArray[np.intp]) -> None:
        self._payloads = tuple(self._payloads[index] for index in indices)
        self.positions, self.entry_counts = self.positions[indices], self.entry_counts[indices]
        self.is_valid, self.statistics = self.is_valid[indices], self.statistics[indices]

    def compute_statistics(self, limits: Table) -> Table:
        """Return `statistics` after clipping. Only tensors that exceed their limit are read again."""
        is_clipped = limits < self.statistics[..., 2]
        statistics = np.where(is_clipped[..., None], 0.0, self.statistics)
        self._run_kernel(
            _native.measure_updates, self.update_count, self._stack_transforms(is_clipped, limits), statistics
        )
        return statistics

    def compute_sketches(
        self, seeds: Sequence[bytes], scales: Table, limits: Table, widths: NDArray[np.int64]
    ) -> list[Sketches]:
        keys = [np.frombuffer(blake3(seed).digest(8), "<u4") for seed in seeds]
        hashes = np.column_stack([keys, widths]).astype(np.uint32)
        bounds = scales * np.minimum(self.statistics[..., 1], limits * self.statistics[..., 3])
        exponents = np.frexp(np.cumsum(bounds, axis=1)[:, -1] + 1 / MAX_FACTOR)[1] - _SKETCH_SUM_EXPONENT
        transforms = self._stack_transforms(np.ldexp(scales, -exponents[:, None]), limits)
        rows, units = np.empty(self.update_count * widths.sum(), np.int16), np.empty((len(seeds), self.update_count))
        self._run_kernel(_native.sketch_updates, self.update_count, transforms, hashes, rows, units)
        parts = np.split(rows, self.update_count * np.cumsum(widths[:-1]))
        return [
            Sketches(part.reshape(-1, part_width), np.ldexp(part_units, exponents))
            for part, part_width, part_units in zip(parts, widths, units, strict=True)
        ]

    def merge_updates(self, fields: Sequence[Table], floors: Table, merged: FloatArray) -> None:
        """`fields` are the members of the C type Transform. `merged` is zero."""
        transforms = self._stack_transforms(*fields)
        self._run_kernel(_native.merge_updates, len(self.model_slice.blocks), transforms, floors, merged)

    def clip_rare_entries(
        self,
        scales: Table,
        limits: Table,
        max_contributor_count: int,
        group_count: int,
        max_deviations: Table,
        merged: FloatArray,
    ) -> None:
        max_extremes = group_count * np.max(scales * np.minimum(limits, self.statistics[..., 2]), axis=0, initial=0)
        bounds = np.minimum(np.column_stack([max_deviations, max_extremes]), _MAX_BOUND).astype(np.float32)
        arguments = (self._stack_transforms(scales, limits), max_contributor_count, group_count, bounds, merged)
        self._run_kernel(_native.clip_rare_entries, len(self.model_slice.blocks), *arguments)

    def decode_blocks(self, blocks: NDArray[np.intp]) -> list[tuple[NDArray[np.uint32], FloatArray]]:
        """Return each update's entries in `blocks`, which index the slice's blocks, as indices into its values."""
        ends = np.cumsum(self.entry_counts[:, blocks].sum(axis=1, dtype=np.int64))
        indices, values = np.empty(ends[-1], np.uint32), np.empty(ends[-1], np.float32)
        positions = np.ascontiguousarray(self.positions[:, blocks])
        batch = self._describe_batch(self.model_slice.block_table[blocks], positions)
        _native.decode_updates((*batch, 0, self.update_count), indices, values)
        return list(zip(np.split(indices, ends[:-1]), np.split(values, ends[:-1]), strict=True))

    def _stack_transforms(self, *fields: ArrayLike) -> Table:
        """Return an array of the C type Transform, whose leading members are `fields`."""
        transforms = np.zeros((*self.statistics.shape[:2], 4))
        for index, field in enumerate(fields):
            transforms[..., index] = field
        return transforms

    def _describe_batch(
        self, block_table: NDArray[np.uint32], positions: NDArray[np.uint32]
    ) -> tuple[NDArray[np.uint32], NDArray[np.uint32], int, tuple[Buffer, ...], NDArray[np.uint32]]:
        return self.layout.block_offsets, block_table, len(self.model_slice.tensors), self._payloads, positions

    def _run_kernel(self, kernel: Callable[..., None], item_count: int, *arguments: object) -> None:
        """Call `kernel` on disjoint ranges of `item_count` updates or blocks."""
        batch = self._describe_batch(self.model_slice.block_table, self.positions)
        if self.thread_count == 1:
            kernel((*batch, 0, item_count), *arguments)
            return
        stride = max(1, item_count // (_TASKS_PER_THREAD * self.thread_count))
        ranges = [(start, min(start + stride, item_count)) for start in range(0, item_count, stride)]
        with ThreadPoolExecutor(self.thread_count) as executor:
            for future in [executor.submit(kernel, (*batch, *item_range), *arguments) for item_range in ranges]:
                future.result()
