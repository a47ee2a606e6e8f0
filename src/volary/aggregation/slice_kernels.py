"""The native kernels on one slice of a buffer's payloads. Tables have one column for each of the slice's tensors.

A method that returns a `Job` only prepares the kernel, so that the kernels of all slices share the threads.
"""

from collections.abc import Callable, Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import ArrayLike, NDArray

from volary.aggregation.arithmetic import Table
from volary.aggregation.compact_slice import BLOCK_SPAN_COUNT, CompactSlice, find_table_blocks
from volary.aggregation.threads import Job
from volary.codec import _native
from volary.codec.layout import BLOCK_SIZE, FloatArray, Layout
from volary.codec.slicing import Slice
from volary.codec.sparse import FORMAT_VERSION
from volary.protocol.encoding import Buffer

MAX_FACTOR = 2.0**128
_MAX_BOUND = 2.0**126
_SKETCH_SUM_EXPONENT = 29
_BLOCK_COST = 50
"""Of a payload's block, in entries."""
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
        self.is_sparse = np.zeros(len(model_slice.blocks), np.bool_)
        """By block: whether it is part of a lookup table, and has few entries."""
        self.marks = np.zeros((len(model_slice.blocks), BLOCK_SPAN_COUNT), np.bool_)
        """[block, span]: whether an update has an entry there. It is filled only where `is_sparse`."""
        self._cost = sum(map(len, payloads))

    @property
    def update_count(self) -> int:
        return len(self._payloads)

    def index_blocks(self) -> Job:
        """Find the blocks of each payload. It is valid if its headers are, and all its blocks are the slice's."""
        header = bytes([FORMAT_VERSION]) + self.layout.fingerprint
        job = self._create_job(_native.index_updates, self.update_count, header, self.entry_counts, self.is_valid)
        return job._replace(cost=job.cost // 8)

    def insert_updates(self, rows: NDArray[np.intp], whole: "SliceBatch") -> None:
        """Replace the updates at `rows` with those of `whole`, which is indexed and has every block of the layout."""
        payloads, blocks = list(self._payloads), self.model_slice.blocks
        for row, payload in zip(rows.tolist(), whole._payloads, strict=True):
            payloads[row] = payload
        self._payloads, self.is_valid[rows] = tuple(payloads), whole.is_valid
        self.positions[rows], self.entry_counts[rows] = whole.positions[:, blocks], whole.entry_counts[:, blocks]

    def scan_blocks(self) -> Job:
        """Decode the blocks, fill `statistics` and `marks`, and clear `is_valid` for a malformed block."""
        block_entry_counts = self.entry_counts.sum(axis=0, dtype=np.int64)
        self._cost = int(block_entry_counts.sum() + _BLOCK_COST * np.count_nonzero(self.entry_counts))
        self.is_sparse = find_table_blocks(self.layout)[self.model_slice.blocks] & (block_entry_counts < BLOCK_SIZE)
        results = self.statistics, self.is_valid, self.is_sparse, self.marks
        return self._create_job(_native.scan_updates, self.update_count, *results)

    def clear_updates(self, is_cleared: NDArray[np.bool_]) -> None:
        self.positions[is_cleared] = self.entry_counts[is_cleared] = self.statistics[is_cleared] = 0

    def retain_updates(self, indices: NDArray[np.intp]) -> None:
        self._payloads = tuple(self._payloads[index] for index in indices)
        self.positions, self.entry_counts = self.positions[indices], self.entry_counts[indices]
        self.is_valid, self.statistics = self.is_valid[indices], self.statistics[indices]

    def measure_updates(self, limits: Table, statistics: Table) -> Job:
        """Fill `statistics` with those after clipping. Only tensors that exceed their limit are read again."""
        is_clipped = limits < self.statistics[..., 2]
        statistics[:] = np.where(is_clipped[..., None], 0.0, self.statistics)
        transforms = self._stack_transforms(is_clipped, limits)
        return self._create_job(_native.measure_updates, self.update_count, transforms, statistics)

    def sketch_updates(
        self,
        scales: Table,
        limits: Table,
        hashes: NDArray[np.uint32],
        stored_count: int,
        probe: NDArray[np.int16],
        results: tuple[NDArray[np.int16], Table, NDArray[np.int32], NDArray[np.int32]],
    ) -> Job:
        """The last four arguments are those of `_native.sketch_updates`."""
        bounds = scales * np.minimum(self.statistics[..., 1], limits * self.statistics[..., 3])
        exponents = np.frexp(np.cumsum(bounds, axis=1)[:, -1] + 1 / MAX_FACTOR)[1] - _SKETCH_SUM_EXPONENT
        transforms = self._stack_transforms(np.ldexp(scales, -exponents[:, None]), limits)
        arguments, units = (transforms, hashes, stored_count, probe, results), results[1]
        job = self._create_job(_native.sketch_updates, self.update_count, *arguments)

        def sketch_range(start: int, stop: int) -> None:
            job.run_range(start, stop)
            units[:, start:stop] = np.ldexp(units[:, start:stop], exponents[start:stop])

        return Job(
            sketch_range, self.update_count, len(hashes) * job.cost + self.update_count * int(hashes[:, 2].sum()) // 4
        )

    def merge_updates(self, fields: Sequence[Table], floors: Table, merged: FloatArray) -> Job:
        """`fields` are the members of the C type Transform. `merged` is zero."""
        transforms = self._stack_transforms(*fields)
        return self._create_job(_native.merge_updates, len(self.model_slice.blocks), transforms, floors, merged)

    def clip_rare_entries(
        self,
        scales: Table,
        limits: Table,
        max_contributor_count: int,
        group_count: int,
        max_deviations: Table,
        merged: FloatArray,
    ) -> Job:
        max_extremes = group_count * np.max(scales * np.minimum(limits, self.statistics[..., 2]), axis=0, initial=0)
        bounds = np.minimum(np.column_stack([max_deviations, max_extremes]), _MAX_BOUND).astype(np.float32)
        arguments = (self._stack_transforms(scales, limits), max_contributor_count, group_count, bounds, merged)
        return self._create_job(_native.clip_rare_entries, len(self.model_slice.blocks), *arguments)

    def decode_blocks(self, blocks: NDArray[np.intp]) -> list[tuple[NDArray[np.uint32], FloatArray]]:
        """Return each update's entries in `blocks`, which index the slice's blocks, as indices into its values.

        The slice omits nothing of those blocks.
        """
        ends = np.cumsum(self.entry_counts[:, blocks].sum(axis=1, dtype=np.int64))
        indices, values = np.empty(ends[-1], np.uint32), np.empty(ends[-1], np.float32)
        positions = np.ascontiguousarray(self.positions[:, blocks])
        batch = self._describe_batch(self.model_slice.block_table[blocks], positions)
        _native.decode_updates((*batch, None, 0, self.update_count), indices, values)
        return [(indices[start:stop], values[start:stop]) for start, stop in pairwise([0, *ends.tolist()])]

    def decode_updates(self, target: Slice, indices: NDArray[np.uint32], values: FloatArray) -> Job:
        """Fill in all entries, with indices into the values of `target`, a form of this slice that has them."""
        batch = (*self._describe_batch(target.block_table, self.positions), _get_spans(target), 0, self.update_count)
        return Job(lambda _start, _stop: _native.decode_updates(batch, indices, values), 1, 4 * self._cost)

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

    def _create_job(self, kernel: Callable[..., None], item_count: int, *arguments: object) -> Job:
        """`kernel` takes a range of `item_count` updates or blocks."""
        batch = (*self._describe_batch(self.model_slice.block_table, self.positions), _get_spans(self.model_slice))
        return Job(lambda start, stop: kernel((*batch, start, stop), *arguments), item_count, self._cost)


def _get_spans(model_slice: Slice) -> NDArray[np.uint16] | None:
    return model_slice.spans if isinstance(model_slice, CompactSlice) else None
