"""Products with a matrix whose entries lie in several slices."""

from collections.abc import Callable, Generator, Mapping, Sequence
from typing import TypeAlias, TypeVar

import numpy as np

from volary.aggregation.arithmetic import Table
from volary.aggregation.exchange import Arrays, Reduction
from volary.aggregation.matrices import round_operand
from volary.aggregation.shard import Shard
from volary.codec.layout import FloatArray
from volary.codec.slicing import Part

T = TypeVar("T")
Reducing: TypeAlias = Generator[Reduction, Arrays, T]
"""A computation that yields reductions and receives their results, so that many share each exchange."""

_MANTISSA_BITS = 14
_VALUES_PER_PRODUCT = 2**17
"""Keeps the last product's result in the cache."""


class SplitMatrix:
    """The matrix is the sum of its parts, each padded with zeros, and so is each product."""

    def __init__(
        self,
        shape: tuple[int, int],
        parts: Mapping[int, Part],
        held_values: Mapping[int, FloatArray],
        held: Sequence[int],
    ) -> None:
        """`parts` and `held_values` are by slice index. `held` are the indices of all held slices."""
        self.shape, self._parts, self._held_count = shape, parts, len(held)
        self._held_parts = {held.index(index): (parts[index], values) for index, values in held_values.items()}
        self._rounded = {position: self._round_part(*held) for position, held in self._held_parts.items()}

    def multiply(self, operand: Table) -> Reducing[Table]:
        """Return the matrix times the rounded `operand`."""
        return self._sum_products(lambda _, rounded: rounded @ operand, self.shape[0], self._get_rows)

    def multiply_transposed(self, operand: Table) -> Reducing[Table]:
        return self._sum_products(lambda rows, rounded: rounded.T @ operand[rows], self.shape[1], lambda _: slice(None))

    def scale_and_add(self, factor: float, left: Table, right: Table) -> None:
        """Set the held entries to `factor` times themselves plus the product of the rounded `left` and `right`."""
        self._rounded.clear()
        for part, values in self._held_parts.values():
            rows, column_count = self._get_rows(part), self.shape[1]
            for row in range(rows.start, rows.stop, stride := max(1, _VALUES_PER_PRODUCT // column_count)):
                product = (left[row : min(row + stride, rows.stop)] @ right).reshape(-1)
                start = row * column_count - part.start
                chunk = values[max(start, 0) : start + len(product)]
                chunk *= np.float32(factor)
                chunk += product[max(-start, 0) :][: len(chunk)].astype(np.float32)

    def _sum_products(
        self, multiply_part: Callable[[slice, Table], Table], row_count: int, get_rows: Callable[[Part], slice]
    ) -> Reducing[Table]:
        def combine(partials: Sequence[Arrays]) -> Arrays:
            total = np.zeros((row_count, partials[min(self._parts)][0].shape[1]))
            for index, part in self._parts.items():
                total[get_rows(part)] += _unpack_columns(partials[index])
            return _pack_columns(total)

        partials: list[Arrays] = [[]] * self._held_count
        for position, (part, _) in self._held_parts.items():
            partials[position] = _pack_columns(multiply_part(self._get_rows(part), self._rounded[position]))
        return _unpack_columns((yield Reduction(partials, combine)))

    def _get_rows(self, part: Part) -> slice:
        return slice(part.start // self.shape[1], -(-(part.start + part.size) // self.shape[1]))

    def _round_part(self, part: Part, values: FloatArray) -> Table:
        rows = self._get_rows(part)
        padded, start = np.empty((rows.stop - rows.start) * self.shape[1]), part.start % self.shape[1]
        padded[:start] = padded[start + part.size :] = 0
        round_operand(values, max(self.shape), padded[start : start + part.size])
        return padded.reshape(-1, self.shape[1])


def find_parts(shard: Shard, tensor: int) -> dict[int, Part]:
    """Return the parts of `tensor` by slice index."""
    return {index: part for index, each in enumerate(shard.all_slices) for part in each.parts if part.tensor == tensor}


def find_held_values(shard: Shard, values: FloatArray, tensor: int) -> dict[int, FloatArray]:
    """Return views of the shard's `values` for the held parts of `tensor`, by slice index."""
    held = zip(shard.collective.held_slices, shard.slices, shard.split_values(values), strict=True)
    return {index: view[part.values] for index, each, view in held for part in each.parts if part.tensor == tensor}


def run_alone(computation: Reducing[None]) -> None:
    """Run a computation on all slices."""
    result = None
    while reduction := _advance(computation, result):
        result = reduction.combine(reduction.partials)


def run_together(shard: Shard, computations: Sequence[Reducing[None]]) -> None:
    """Advance `computations`, which yield equally many reductions, in threads and with one exchange per reduction."""
    if shard.collective.is_local:  # Only one computation per thread then holds its operands.
        shard.map_in_threads(run_alone, computations)
        return
    results: Sequence[Arrays | None] = [None] * len(computations)
    while reductions := list(filter(None, shard.map_in_threads(_advance, computations, results))):
        results = [get_result() for get_result in list(map(shard.collective.submit_reduction, reductions))]


def _advance(computation: Reducing[None], result: Arrays | None) -> Reduction | None:
    try:
        return next(computation) if result is None else computation.send(result)
    except StopIteration:
        return None


def _pack_columns(table: Table) -> Arrays:
    """Return 16-bit mantissas, and an exponent for each column."""
    exponents = np.frexp(np.abs(table).max(axis=0))[1] - _MANTISSA_BITS
    mantissas = table * np.ldexp(1.0, -exponents)
    return [np.rint(mantissas, out=mantissas).astype(np.int16), exponents.astype(np.int16)]


def _unpack_columns(packed: Arrays) -> Table:
    mantissas, exponents = packed
    return np.asarray(mantissas * np.ldexp(1.0, exponents))
