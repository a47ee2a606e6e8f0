"""Statistics, similarities and the merge of a buffer, computed on the encoded payloads.

No update is ever held densely. Results are bit-exact across machines and thread counts. With K updates and T
tensors, `scales` and `limits` broadcast to [K, T], and update k enters as scales[k, t] * clip(value, +-limits[k, t]).
"""

import math
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, TypeAlias

import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from volary.codec import _native
from volary.codec.layout import FloatArray, Layout
from volary.codec.sparse import check_header, decode_blocks, read_block_entry_counts
from volary.protocol.encoding import Buffer
from volary.protocol.errors import RefusalError

Table: TypeAlias = NDArray[np.float64]

DEFAULT_SKETCH_WIDTH = 8192
_MAX_FACTOR = 2.0**128
_SKETCH_SUM_EXPONENT = 29
_TASKS_PER_THREAD = 4


class Statistics(NamedTuple):
    """Each field is indexed [update, tensor]."""

    squared_norms: Table
    absolute_sums: Table
    max_magnitudes: Table
    entry_counts: NDArray[np.int64]


class Sketches(NamedTuple):
    """Count sketches: update k is rows[k] * units[k], and dot products of sketches estimate those of the updates.

    Rows hold integers with a norm below 2**15, so products of rows are exact in int32 or float64.
    Units are powers of two. A cosine has a standard error of about width**-0.5.
    """

    rows: NDArray[np.int16]
    units: Table

    def select_rows(self, indices: NDArray[np.intp]) -> "Sketches":
        return Sketches(self.rows[indices], self.units[indices])

    def compute_products(self, other: "Sketches") -> Table:
        """Return the dot product of each update of `self` with each update of `other`."""
        products = np.empty((len(self.rows), len(other.rows)), np.int32)
        _native.multiply_rows(self.rows, other.rows, self.rows.shape[1], products)
        return products * np.outer(self.units, other.units)

    def compute_squared_norms(self) -> Table:
        squared_norms: Table = np.einsum("ij,ij->i", self.rows, self.rows, dtype=np.int32) * np.square(self.units)
        return squared_norms


class UpdateBatch:
    """The payloads of one buffer. A malformed payload has `is_valid` false and acts as a zero update.

    The limits on payload size and entry count are the store's to enforce, and are not applied here.
    """

    def __init__(self, layout: Layout, payloads: Sequence[Buffer], thread_count: int = 1) -> None:
        self.layout = layout
        self.update_count = len(payloads)
        self._payloads = tuple(payload if _has_valid_header(layout, payload) else b"" for payload in payloads)
        self.thread_count = thread_count
        self._shape = (self.update_count, len(layout.names))
        self._positions = np.zeros((self.update_count, layout.block_count), np.uint32)
        self.is_valid = np.zeros(self.update_count, np.bool_)
        self._statistics = np.zeros((*self._shape, len(Statistics._fields)))
        self._run_kernel(_native.scan_updates, self.update_count, self._statistics, self.is_valid)
        self.statistics = _unpack_statistics(self._statistics)

    def compute_statistics(self, limits: ArrayLike) -> Statistics:
        """Return the statistics after clipping. Only tensors that exceed their limit are read again."""
        limits = self._broadcast_table(limits)
        is_clipped = limits < self.statistics.max_magnitudes
        statistics = np.where(is_clipped[..., None], 0.0, self._statistics)
        transforms = self._stack_transforms(is_clipped, limits)
        self._run_kernel(_native.measure_updates, self.update_count, transforms, statistics)
        return _unpack_statistics(statistics)

    def compute_sketches(
        self,
        seeds: bytes | Sequence[bytes],
        scales: ArrayLike = 1.0,
        limits: ArrayLike = math.inf,
        width: int | Sequence[int] = DEFAULT_SKETCH_WIDTH,
    ) -> list[Sketches]:
        """Return the updates' sketches under the hash of each of up to four `seeds`, decoding the payloads once.

        `width` is a power of two up to 65,536, or one per seed. A model that fits in it is sketched without collisions.
        """
        seeds = [seeds] if isinstance(seeds, bytes) else seeds
        widths = np.minimum(np.broadcast_to(width, len(seeds)), 1 << (self.layout.size - 1).bit_length())
        keys = [np.frombuffer(blake3(seed).digest(8), "<u4") for seed in seeds]
        hashes = np.column_stack([keys, widths]).astype(np.uint32)
        scales, limits = self._broadcast_table(scales), self._broadcast_table(limits)
        bounds = scales * np.minimum(self.statistics.absolute_sums, limits * self.statistics.entry_counts)
        exponents = np.frexp(np.cumsum(bounds, axis=1)[:, -1] + 1 / _MAX_FACTOR)[1] - _SKETCH_SUM_EXPONENT
        transforms = self._stack_transforms(np.ldexp(scales, -exponents[:, None]), limits)
        rows, units = np.empty(self.update_count * widths.sum(), np.int16), np.empty((len(seeds), self.update_count))
        self._run_kernel(_native.sketch_updates, self.update_count, transforms, hashes, rows, units)
        parts = np.split(rows, self.update_count * np.cumsum(widths[:-1]))
        return [
            Sketches(part.reshape(-1, part_width), np.ldexp(part_units, exponents))
            for part, part_width, part_units in zip(parts, widths, units, strict=True)
        ]

    def merge(
        self,
        weights: ArrayLike,
        scales: ArrayLike = 1.0,
        limits: ArrayLike = math.inf,
        contributor_floor: ArrayLike = 1.0,
        full_magnitudes: ArrayLike = 0.0,
    ) -> FloatArray:
        """Return, per coordinate, sum(w * u) / max(contributor_floor, sum(w * min(1, |u| / full_magnitude))).

        `weights` has one value in [0, 1] per update, and `contributor_floor` broadcasts to [T]. An entry counts as a
        contributor in proportion to its magnitude, so negligible values cannot dilute a coordinate.
        """
        weights = np.minimum(self._broadcast_table(np.reshape(weights, (-1, 1))), 1)
        coefficients = weights * self._broadcast_table(scales)
        count_factors = coefficients / np.maximum(self._broadcast_table(full_magnitudes), _MAX_FACTOR**-2)
        transforms = self._stack_transforms(coefficients, self._broadcast_table(limits), weights, count_factors)
        floors = np.ascontiguousarray(_broadcast_factors(contributor_floor, self._shape[1:]))
        merged = np.zeros(self.layout.size, np.float32)
        self._run_kernel(_native.merge_updates, self.layout.block_count, transforms, floors, merged)
        return merged

    def replace_rare_entries(
        self, scales: ArrayLike, limits: ArrayLike, max_contributor_count: int, merged: FloatArray, group_count: int = 1
    ) -> None:
        """Set each coordinate that at most `max_contributor_count` updates change to max(u, 0) + min(u, 0) over them.

        That value is computed within each group, and summed. An update's group is its index modulo `group_count`.
        An update with a scale of 0 does not count. A block of `merged` that no other update changes is kept.
        """
        transforms = self._stack_transforms(self._broadcast_table(scales), self._broadcast_table(limits))
        kernel = _native.replace_rare_entries
        self._run_kernel(kernel, self.layout.block_count, transforms, max_contributor_count, group_count, merged)

    def count_block_entries(self) -> NDArray[np.int64]:
        """Return the entry count of each block of the layout, summed over the updates."""
        counts = np.zeros(self.layout.block_count, np.int64)
        for payload, positions in zip(self._payloads, self._positions, strict=True):
            counts[positions > 0] += read_block_entry_counts(payload, positions[positions > 0])
        return counts

    def decode_blocks(self, update: int, blocks: NDArray[np.intp]) -> tuple[NDArray[np.uint32], FloatArray]:
        """Return the flat indices and the values that one update has in `blocks`."""
        positions, is_decoded = self._positions[update], np.zeros(self.layout.block_count, np.bool_)
        is_decoded[blocks] = True
        return decode_blocks(self.layout, self._payloads[update], positions[positions > 0], is_decoded[positions > 0])

    def _broadcast_table(self, values: ArrayLike) -> Table:
        return _broadcast_factors(values, self._shape)

    def _stack_transforms(self, *fields: ArrayLike) -> Table:
        """Return an array of the C type Transform, whose leading members are `fields`."""
        transforms = np.zeros((*self._shape, 4))
        for index, field in enumerate(fields):
            transforms[..., index] = field
        return transforms

    def _run_kernel(self, kernel: Callable[..., None], item_count: int, *arguments: object) -> None:
        """Call `kernel` on disjoint ranges of `item_count` updates or blocks."""
        layout = self.layout
        batch = (layout.block_offsets, layout.block_tensors, len(layout.names), self._payloads, self._positions)
        if self.thread_count == 1:
            kernel((*batch, 0, item_count), *arguments)
            return
        stride = max(1, item_count // (_TASKS_PER_THREAD * self.thread_count))
        ranges = [(start, min(start + stride, item_count)) for start in range(0, item_count, stride)]
        with ThreadPoolExecutor(self.thread_count) as executor:
            for future in [executor.submit(kernel, (*batch, *item_range), *arguments) for item_range in ranges]:
                future.result()


def _has_valid_header(layout: Layout, payload: Buffer) -> bool:
    try:
        check_header(layout, payload)
    except RefusalError:
        return False
    return True


def _broadcast_factors(values: ArrayLike, shape: tuple[int, ...]) -> Table:
    """Cap `values`, so that no product in a kernel overflows."""
    factors = np.minimum(np.asarray(values, np.float64), _MAX_FACTOR)
    if not np.all(factors >= 0):
        raise ValueError("weights, scales, limits and floors must not be negative or NaN")
    return np.broadcast_to(factors, shape)


def _unpack_statistics(table: Table) -> Statistics:
    return Statistics(table[..., 0].copy(), table[..., 1].copy(), table[..., 2].copy(), table[..., 3].astype(np.int64))
