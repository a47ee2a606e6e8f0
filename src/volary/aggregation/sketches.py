"""Count sketches of updates, and their cosines."""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import Table, divide_or_zero, sum_in_order
from volary.aggregation.exchange import Arrays, Reduction
from volary.aggregation.shard import Shard
from volary.codec import _native

_COSINE_UNIT = 2**15 - 1


class Sketches(NamedTuple):
    """Update k is rows[k] * units[k], and dot products of sketches estimate those of the updates.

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


class SlicedSketches:
    """An update's sketch is the concatenation of one sketch per slice, which never leaves that slice's holder."""

    def __init__(self, shard: Shard, parts: Sequence[Sketches], width: int) -> None:
        """`parts` has the sketches of each held slice, with `width` columns."""
        self.shard, self.parts, self.width = shard, parts, width
        self._squared_norms = shard.map_in_threads(Sketches.compute_squared_norms, parts)

    def select_rows(self, indices: NDArray[np.intp]) -> Self:
        return type(self)(self.shard, [part.select_rows(indices) for part in self.parts], self.width)

    def unpack_signs(self, signs: bytes, row_count: int) -> Self:
        """Return sketches of the same width whose entries are 1 or -1. `signs` are bits, by slice and then by row."""
        packed = np.frombuffer(signs, np.uint8).reshape(self.shard.slice_count, row_count, -1)
        rows = (
            np.unpackbits(packed[self.shard.collective.held_slices], axis=2, count=self.width).astype(np.int16) * 2 - 1
        )
        return type(self)(self.shard, [Sketches(part, np.ones(row_count)) for part in rows], self.width)

    def submit_norms(self) -> Callable[[], Table]:
        """Like `submit_cosines`, for the norm of each row."""
        partials = [[squared_norms] for squared_norms in self._squared_norms]
        reduction = Reduction(partials, lambda partials: [_combine_norms([norms for (norms,) in partials])])
        get_result = self.shard.collective.submit_reduction(reduction)
        return lambda: get_result()[0]

    def submit_cosines(self, other: Self) -> Callable[[], Table]:
        """Return a function that returns the cosine of each row with each row of `other`; 0 for a zero row.

        Everything that is submitted before the first such function is called shares one exchange.
        """

        def compare_slice(position: int) -> Arrays:
            left, right = self._squared_norms[position], other._squared_norms[position]
            products = self.parts[position].compute_products(other.parts[position])
            cosines = divide_or_zero(products, np.outer(np.sqrt(left), np.sqrt(right)))
            if self.shard.slice_count == 1:
                return [cosines]
            return [np.rint(cosines * _COSINE_UNIT).astype(np.int16), left, right]

        partials = self.shard.map_in_threads(compare_slice, range(len(self.parts)))
        get_result = self.shard.collective.submit_reduction(Reduction(partials, _combine_cosines))
        return lambda: np.asarray(get_result()[0], np.float64)


def submit_slice_sum(shard: Shard, partials: Sequence[Arrays]) -> Callable[[], Table]:
    """Return a function that returns the sum of all slices' sketches. Each of `partials` has rows and their units."""

    def add_slices(partials: Sequence[Arrays]) -> Arrays:
        return [sum_in_order(np.array([rows * units[:, None] for rows, units in partials]), axis=0)]

    get_result = shard.collective.submit_reduction(Reduction(partials, add_slices))
    return lambda: get_result()[0]


def _combine_norms(squared_norms: Sequence[Table]) -> Table:
    return np.sqrt(sum_in_order(np.array(squared_norms), axis=0))


def _combine_cosines(partials: Sequence[Arrays]) -> Arrays:
    if len(partials) == 1:
        return partials[0]
    left_norms, right_norms = (_combine_norms([partial[index] for partial in partials]) for index in (1, 2))
    cosines = np.zeros((len(left_norms), len(right_norms)), np.float32)
    for slice_cosines, left, right in partials:
        terms = slice_cosines * divide_or_zero(np.sqrt(left) / _COSINE_UNIT, left_norms).astype(np.float32)[:, None]
        terms *= divide_or_zero(np.sqrt(right), right_norms).astype(np.float32)
        cosines += terms
    return [cosines]
