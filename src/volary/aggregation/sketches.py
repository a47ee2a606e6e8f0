"""Count sketches of updates, and their cosines."""

import math
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import Table, divide_or_zero, sum_in_order
from volary.aggregation.exchange import Arrays, Reduction
from volary.aggregation.shard import Shard
from volary.aggregation.threads import Job, run_jobs
from volary.codec import _native

COSINE_UNIT = 2**15 - 1
"""As in native/tables.h."""
_CACHE_LINE_SIZE = 64
PRODUCTS_PER_NANOSECOND = 128


def allocate_rows(shape: tuple[int, ...]) -> NDArray[np.int16]:
    """Return an uninitialized array at the start of a cache line, so that no vector load spans two lines."""
    size = 2 * math.prod(shape)
    memory = np.empty(size + _CACHE_LINE_SIZE, np.uint8)
    return memory[-memory.ctypes.data % _CACHE_LINE_SIZE :][:size].view(np.int16).reshape(shape)


class Sketches(NamedTuple):
    """Update k is rows[k] * units[k], and dot products of sketches estimate those of the updates.

    Rows hold integers with a norm below 2**15, so products of rows are exact in int32 or float64.
    Units are powers of two. A cosine has a standard error of about width**-0.5.
    """

    rows: NDArray[np.int16]
    units: Table

    def select_rows(self, indices: NDArray[np.intp]) -> "Sketches":
        rows = allocate_rows((len(indices), self.rows.shape[1]))
        return Sketches(np.take(self.rows, indices, axis=0, out=rows, mode="clip"), self.units[indices])

    def compute_products(self, other: "Sketches") -> Table:
        """Return the dot product of each update of `self` with each update of `other`."""
        products = np.empty((len(self.rows), len(other.rows)), np.int32)
        _native.multiply_rows(self.rows, other.rows, self.rows.shape[1], products)
        return products * np.outer(self.units, other.units)

    def compute_squared_norms(self) -> Table:
        squared_norms: Table = np.einsum("ij,ij->i", self.rows, self.rows, dtype=np.int32) * np.square(self.units)
        return squared_norms


class Probe(NamedTuple):
    """A row whose products with all sketches are computed while those are in the cache."""

    create_row: Callable[[int], NDArray[np.int16]]
    """Receives the width. The row's norm is below 2**15."""
    retains_rows: bool
    """If false, the sketches' rows have no columns, which saves writing them to memory."""


class SlicedSketches:
    """An update's sketch is the concatenation of one sketch per slice, which never leaves that slice's holder."""

    def __init__(
        self, shard: Shard, parts: Sequence[Sketches], width: int, squared_norms: Sequence[Table] | None = None
    ) -> None:
        """`parts` has the sketches of each held slice, with `width` columns. `squared_norms` are theirs, if known."""
        self.shard, self.parts, self.width = shard, parts, width
        self.squared_norms = squared_norms or [part.compute_squared_norms() for part in parts]
        self.probe_products: tuple[NDArray[np.int16], NDArray[np.int32]]
        """Only if they had a `Probe`: its row, and the products of their rows with it as [held slice, row]."""

    def select_rows(self, indices: NDArray[np.intp]) -> Self:
        parts = self.shard.map_in_threads(lambda part: part.select_rows(indices), self.parts)
        return type(self)(self.shard, parts, self.width, [norms[indices] for norms in self.squared_norms])

    def unpack_signs(self, signs: bytes, row_count: int) -> Self:
        """Return sketches of the same width whose entries are 1 or -1. `signs` are bits, by slice and then by row."""
        packed = np.frombuffer(signs, np.uint8).reshape(self.shard.slice_count, row_count, -1)
        rows = (
            np.unpackbits(packed[self.shard.collective.held_slices], axis=2, count=self.width).astype(np.int16) * 2 - 1
        )
        return type(self)(self.shard, [Sketches(part, np.ones(row_count)) for part in rows], self.width)

    def submit_norms(self) -> Callable[[], Table]:
        """Like `submit_cosines`, for the norm of each row."""
        partials = [[squared_norms] for squared_norms in self.squared_norms]
        reduction = Reduction(partials, lambda partials: [combine_norms([norms for (norms,) in partials])])
        get_result = self.shard.collective.submit_reduction(reduction)
        return lambda: get_result()[0]

    def submit_cosines(self, other: Self) -> Callable[[], Table]:
        """Return a function that returns the cosine of each row with each row of `other`; 0 for a zero row.

        Everything that is submitted before the first such function is called shares one exchange.
        """
        is_rounded = self.shard.slice_count > 1

        def prepare_slice(position: int) -> tuple[Job, Arrays]:
            squared_norms = self.squared_norms[position], other.squared_norms[position]
            (rows, units), norms = self.parts[position], np.sqrt(squared_norms[0])
            right = (*other.parts[position], np.sqrt(squared_norms[1]))
            cosines: NDArray[Any] = np.empty((len(rows), len(right[0])), np.int16 if is_rounded else np.float64)

            def compare_range(start: int, stop: int) -> None:
                left = rows[start:stop], units[start:stop], norms[start:stop]
                _native.compare_rows(left, right, self.width, is_rounded, cosines[start:stop])

            cost = rows.size // 8 + cosines.size * self.width // PRODUCTS_PER_NANOSECOND
            return Job(compare_range, len(rows), cost), [cosines, *squared_norms] if is_rounded else [cosines]

        prepared = list(map(prepare_slice, range(len(self.parts))))
        run_jobs([job for job, _ in prepared], self.shard.thread_count)
        return self._submit_partial_cosines([partial for _, partial in prepared])

    def submit_probe_cosines(self) -> Callable[[], Table]:
        """Like `submit_cosines`, with the probe's row in every slice."""
        row, products = self.probe_products
        right = Sketches(row[None], np.ones(1)).compute_squared_norms()

        def compare_slice(part: Sketches, left: Table, products: NDArray[np.int32]) -> Arrays:
            cosines = divide_or_zero(products * part.units, np.sqrt(left) * np.sqrt(right))[:, None]
            if self.shard.slice_count == 1:
                return [cosines]
            return [np.rint(cosines * COSINE_UNIT).astype(np.int16), left, right]

        return self._submit_partial_cosines(list(map(compare_slice, self.parts, self.squared_norms, products)))

    def _submit_partial_cosines(self, partials: Sequence[Arrays]) -> Callable[[], Table]:
        get_result = self.shard.collective.submit_reduction(Reduction(partials, _combine_cosines))
        return lambda: np.asarray(get_result()[0], np.float64)


def submit_slice_sum(shard: Shard, partials: Sequence[Arrays]) -> Callable[[], Table]:
    """Return a function that returns the sum of all slices' sketches. Each of `partials` has rows and their units."""

    def add_slices(partials: Sequence[Arrays]) -> Arrays:
        return [sum_in_order(np.array([rows * units[:, None] for rows, units in partials]), axis=0)]

    get_result = shard.collective.submit_reduction(Reduction(partials, add_slices))
    return lambda: get_result()[0]


def combine_norms(squared_norms: Sequence[Table] | Table) -> Table:
    return np.sqrt(sum_in_order(np.array(squared_norms), axis=0))


def _combine_cosines(partials: Sequence[Arrays]) -> Arrays:
    if len(partials) == 1:
        return partials[0]
    left, right = (np.array([partial[index] for partial in partials]) for index in (1, 2))
    left_factors = divide_or_zero(np.sqrt(left) / COSINE_UNIT, combine_norms(left)).astype(np.float32)
    right_factors = divide_or_zero(np.sqrt(right), combine_norms(right)).astype(np.float32)
    cosines = np.zeros((left.shape[1], right.shape[1]), np.float32)
    for (slice_cosines, *_), *factors in zip(partials, left_factors, right_factors, strict=True):
        _native.add_cosines(slice_cosines, factors[0], factors[1], cosines)
    return [cosines]
