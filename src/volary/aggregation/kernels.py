"""Statistics, sketches and the merge of a buffer, computed on the encoded payloads.

No update is ever held densely. Results are bit-exact across machines, thread counts and groupings of slices. With K
updates and T tensors, `scales` and `limits` broadcast to [K, T], and update k enters as
scales[k, t] * clip(value, +-limits[k, t]).
"""

import functools
import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from volary.aggregation.arithmetic import Table
from volary.aggregation.compact_slice import compact_slice
from volary.aggregation.exchange import Arrays, Reduction
from volary.aggregation.shard import Shard
from volary.aggregation.sketches import Probe, Sketches, SlicedSketches, allocate_rows
from volary.aggregation.slice_kernels import MAX_FACTOR, SliceBatch
from volary.aggregation.threads import Job, run_jobs
from volary.codec.layout import FloatArray, Layout
from volary.codec.slicing import create_slices
from volary.protocol.encoding import Buffer

__all__ = ["DEFAULT_SKETCH_WIDTH", "Payload", "Statistics", "Table", "UpdateBatch"]

Payload: TypeAlias = Buffer | Mapping[int, Buffer]
"""A whole payload, or the piece of each held slice by slice index."""

DEFAULT_SKETCH_WIDTH = 8192


class Statistics(NamedTuple):
    """Each field is indexed [update, tensor]."""

    squared_norms: Table
    absolute_sums: Table
    max_magnitudes: Table
    entry_counts: NDArray[np.int64]


class UpdateBatch:
    """The payloads of one buffer. A malformed payload has `is_valid` false and acts as a zero update.

    The limits on payload size and entry count are the store's to enforce, and are not applied here.
    """

    def __init__(
        self, layout: Layout, payloads: Sequence[Payload], thread_count: int = 1, shard: Shard | None = None
    ) -> None:
        """`shard` replaces `thread_count`. Without it, the whole layout is one slice."""
        self.layout, self.shard = layout, shard or Shard(layout, thread_count=thread_count)
        self.slice_batches = scan_payloads(self.shard, payloads)
        partials = [[self._narrow_statistics(batch.statistics), batch.is_valid] for batch in self.slice_batches]

        def combine(partials: Sequence[Arrays]) -> Arrays:
            is_valid = np.all([is_valid for _, is_valid in partials], axis=0)
            (statistics,) = self._combine_statistics(partials)
            statistics[~is_valid] = 0
            return [statistics, is_valid]

        statistics, self.is_valid = self.shard.collective.run_reduction(Reduction(partials, combine))
        self.statistics = _unpack_statistics(statistics)
        if not self.is_valid.all():
            for batch in self.slice_batches:
                batch.clear_updates(~self.is_valid)

    @property
    def update_count(self) -> int:
        return len(self.is_valid)

    def retain_updates(self, indices: NDArray[np.intp]) -> None:
        self.is_valid = self.is_valid[indices]
        self.statistics = Statistics._make(field[indices] for field in self.statistics)
        for batch in self.slice_batches:
            batch.retain_updates(indices)

    def compact_shard(self, delta: bytes) -> None:
        """Omit most of the tables' values that neither an update nor `delta`, which is valid or empty, changes."""
        for batch, other in zip(self.slice_batches, _scan_delta(self.shard, delta), strict=True):
            is_sparse = batch.is_sparse & other.is_sparse
            batch.model_slice = compact_slice(other.model_slice, is_sparse, batch.marks | other.marks)
        self.shard.set_slices([batch.model_slice for batch in self.slice_batches])

    def compute_statistics(self, limits: ArrayLike) -> Statistics:
        """Return the statistics after clipping. This costs an exchange."""
        table = self._broadcast_table(limits)
        results = [np.empty_like(batch.statistics) for batch in self.slice_batches]
        jobs = [
            batch.measure_updates(table[:, batch.model_slice.tensors], result)
            for batch, result in zip(self.slice_batches, results, strict=True)
        ]
        run_jobs(jobs, self.shard.thread_count)
        reduction = Reduction([[self._narrow_statistics(result)] for result in results], self._combine_statistics)
        return _unpack_statistics(self.shard.collective.run_reduction(reduction)[0])

    def compute_sliced_sketches(
        self,
        seeds: Sequence[bytes],
        scales: ArrayLike,
        limits: ArrayLike,
        slice_widths: ArrayLike,
        probe: Probe | None = None,
    ) -> list[SlicedSketches]:
        """Return the updates' sketches under the hash of each of up to four `seeds`, decoding the payloads once.

        Each width is a power of two up to 65,536. A model that fits in it is sketched without collisions.
        `probe` is for the last seed.
        """
        return sketch_slices(
            self.shard,
            self.slice_batches,
            seeds,
            self._broadcast_table(scales),
            self._broadcast_table(limits),
            slice_widths,
            probe,
        )

    def compute_sketches(
        self,
        seeds: bytes | Sequence[bytes],
        scales: ArrayLike = 1.0,
        limits: ArrayLike = math.inf,
        width: int | Sequence[int] = DEFAULT_SKETCH_WIDTH,
    ) -> list[Sketches]:
        """Like `compute_sliced_sketches`, for a rule that is not sliced."""
        if self.shard.slice_count > 1:
            raise ValueError(f"a shard of {self.shard.slice_count} slices has no whole sketches")
        seeds = [seeds] if isinstance(seeds, bytes) else seeds
        return [sketches.parts[0] for sketches in self.compute_sliced_sketches(seeds, scales, limits, width)]

    def merge(
        self,
        weights: ArrayLike,
        scales: ArrayLike = 1.0,
        limits: ArrayLike = math.inf,
        contributor_floor: ArrayLike = 1.0,
        full_magnitudes: ArrayLike = 0.0,
    ) -> FloatArray:
        """Return, per held coordinate, sum(w * u) / max(contributor_floor, sum(w * min(1, |u| / full_magnitude))).

        `weights` has one value in [0, 1] per update, and `contributor_floor` broadcasts to [T]. An entry counts as a
        contributor in proportion to its magnitude, so negligible values cannot dilute a coordinate.
        """
        weights = np.minimum(self._broadcast_table(np.reshape(weights, (-1, 1))), 1)
        coefficients = weights * self._broadcast_table(scales)
        count_factors = coefficients / np.maximum(self._broadcast_table(full_magnitudes), MAX_FACTOR**-2)
        fields = (coefficients, self._broadcast_table(limits), weights, count_factors)
        floors = _broadcast_factors(contributor_floor, (len(self.layout.names),))
        merged = np.zeros(self.shard.size, np.float32)

        def merge_slice(batch: SliceBatch, values: FloatArray) -> Job:
            tensors = batch.model_slice.tensors
            return batch.merge_updates([field[:, tensors] for field in fields], floors[tensors], values)

        run_jobs(list(map(merge_slice, self.slice_batches, self.shard.split_values(merged))), self.shard.thread_count)
        return merged

    def clip_rare_entries(
        self,
        scales: ArrayLike,
        limits: ArrayLike,
        max_contributor_count: int,
        merged: FloatArray,
        group_count: int = 1,
        max_deviations: ArrayLike = 0.0,
    ) -> None:
        """Clip each coordinate that at most `max_contributor_count` updates change to near max(u, 0) + min(u, 0).

        That value is computed within each group, and summed. An update's group is its index modulo `group_count`.
        `max_deviations` broadcasts to [T]. An update with a scale of 0 does not count. A block of `merged` that no
        other update changes is kept.
        """
        scale_table, limit_table = self._broadcast_table(scales), self._broadcast_table(limits)
        deviations = _broadcast_factors(max_deviations, (len(self.layout.names),))

        def clip_slice(batch: SliceBatch, values: FloatArray) -> Job:
            tensors = batch.model_slice.tensors
            tables = scale_table[:, tensors], limit_table[:, tensors]
            return batch.clip_rare_entries(*tables, max_contributor_count, group_count, deviations[tensors], values)

        run_jobs(list(map(clip_slice, self.slice_batches, self.shard.split_values(merged))), self.shard.thread_count)

    def _broadcast_table(self, values: ArrayLike) -> Table:
        return _broadcast_factors(values, (self.update_count, len(self.layout.names)))

    def _narrow_statistics(self, statistics: Table) -> NDArray[np.float32] | Table:
        """Halves the bytes that several slices exchange."""
        return statistics if self.shard.slice_count == 1 else statistics.astype(np.float32)

    def _combine_statistics(self, partials: Sequence[Arrays]) -> Arrays:
        statistics = np.zeros((len(partials[0][0]), len(self.layout.names), len(Statistics._fields)))
        for model_slice, (slice_statistics, *_) in zip(self.shard.all_slices, partials, strict=True):
            peaks = np.maximum(statistics[:, model_slice.tensors, 2], slice_statistics[..., 2])
            statistics[:, model_slice.tensors] += slice_statistics
            statistics[:, model_slice.tensors, 2] = peaks
        return [self._narrow_statistics(statistics)]


def scan_payloads(shard: Shard, payloads: Sequence[Payload]) -> list[SliceBatch]:
    """Return the batch of each held slice. A whole payload is indexed once, and is not copied."""
    layout = shard.layout
    if not shard.slices:
        return []
    piece_maps = [payload if isinstance(payload, Mapping) else None for payload in payloads]
    batches, thread_count = [], max(1, shard.thread_count // len(shard.slices))
    for index in shard.collective.held_slices:
        pieces = [b"" if piece_map is None else piece_map[index] for piece_map in piece_maps]
        batches.append(SliceBatch(layout, shard.all_slices[index], pieces, thread_count))
    whole_payloads = [payload for payload in payloads if not isinstance(payload, Mapping)]
    if len(whole_payloads) < len(payloads):
        run_jobs([batch.index_blocks() for batch in batches], shard.thread_count)
    if whole_payloads:
        whole = SliceBatch(layout, create_slices(layout, 1)[0], whole_payloads, shard.thread_count)
        run_jobs([whole.index_blocks()], shard.thread_count)
        whole_rows = np.flatnonzero([piece_map is None for piece_map in piece_maps])
        for batch in batches:
            batch.insert_updates(whole_rows, whole)
    run_jobs([batch.scan_blocks() for batch in batches], shard.thread_count)
    return batches


def sketch_slices(
    shard: Shard,
    batches: Sequence[SliceBatch],
    seeds: Sequence[bytes],
    scales: Table,
    limits: Table,
    widths: ArrayLike,
    probe: Probe | None = None,
) -> list[SlicedSketches]:
    """Like `UpdateBatch.compute_sliced_sketches`, for the result of `scan_payloads`. It needs no exchange."""
    slice_widths = np.minimum(np.broadcast_to(widths, len(seeds)), 1 << (shard.layout.size - 1).bit_length())
    hashes = np.column_stack([[np.frombuffer(blake3(seed).digest(8), "<u4") for seed in seeds], slice_widths])
    probe_row = probe.create_row(int(slice_widths[-1])) if probe else np.empty(0, np.int16)
    stored_count = len(seeds) - (probe is not None and not probe.retains_rows)
    stored_widths = slice_widths * (np.arange(len(seeds)) < stored_count)
    update_count, shape = len(scales), (len(batches), len(seeds), len(scales))
    rows = allocate_rows((len(batches), update_count * int(stored_widths.sum())))
    units, squares, products = np.empty(shape), np.empty(shape, np.int32), np.empty(shape[::2], np.int32)

    def create_job(index: int, batch: SliceBatch) -> Job:
        tables = scales[:, batch.model_slice.tensors], limits[:, batch.model_slice.tensors]
        results = rows[index], units[index], squares[index], products[index]
        return batch.sketch_updates(*tables, hashes.astype(np.uint32), stored_count, probe_row, results)

    run_jobs([create_job(index, batch) for index, batch in enumerate(batches)], shard.thread_count)
    squared_norms, sketches = squares * np.square(units), []
    for index, hash_rows in enumerate(np.split(rows, update_count * np.cumsum(stored_widths[:-1]), axis=1)):
        parts = map(Sketches, hash_rows.reshape(len(batches), update_count, stored_widths[index]), units[:, index])
        sketches.append(SlicedSketches(shard, list(parts), int(slice_widths[index]), list(squared_norms[:, index])))
    if probe:
        sketches[-1].probe_products = probe_row, products
    return sketches


def sketch_delta(shard: Shard, delta: bytes, seed: bytes, scales: ArrayLike, width: int) -> SlicedSketches:
    """`delta` is valid or empty, and `scales` broadcast to [T]."""
    shape = (1, len(shard.layout.names))
    tables = _broadcast_factors(scales, shape), _broadcast_factors(math.inf, shape)
    return sketch_slices(shard, _scan_delta(shard, delta), [seed], *tables, width)[0]


def decode_delta(shard: Shard, delta: bytes) -> tuple[NDArray[np.intp], FloatArray]:
    """Return the entries of `delta` that lie in the shard, with indices into the shard's values.

    `delta` is valid or empty. If the shard is compact, it is the argument of `UpdateBatch.compact_shard`.
    """
    batches = _scan_delta(shard, delta)
    counts = np.array([batch.entry_counts.sum() for batch in batches], np.intp)
    indices, values, ends = np.empty(counts.sum(), np.uint32), np.empty(counts.sum(), np.float32), np.cumsum(counts)
    jobs = map(SliceBatch.decode_updates, batches, shard.slices, np.split(indices, ends), np.split(values, ends))
    run_jobs(list(jobs), shard.thread_count)
    sizes = np.array([model_slice.size for model_slice in shard.slices], np.intp)
    return indices + np.repeat(np.cumsum(sizes) - sizes, counts), values


@functools.lru_cache(maxsize=1)
def _scan_delta(shard: Shard, delta: bytes) -> list[SliceBatch]:
    """A step reads its parent's delta four times."""
    return scan_payloads(shard, [delta])


def _broadcast_factors(values: ArrayLike, shape: tuple[int, ...]) -> Table:
    """Cap `values`, so that no product in a kernel overflows."""
    factors = np.minimum(np.asarray(values, np.float64), MAX_FACTOR)
    if not np.all(factors >= 0):
        raise ValueError("weights, scales, limits and floors must not be negative or NaN")
    return np.broadcast_to(factors, shape)


def _unpack_statistics(table: Table) -> Statistics:
    squared_norms, absolute_sums, max_magnitudes = (table[..., index].astype(np.float64) for index in range(3))
    return Statistics(squared_norms, absolute_sums, max_magnitudes, table[..., 3].astype(np.int64))
