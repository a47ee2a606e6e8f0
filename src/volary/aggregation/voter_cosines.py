"""The cosines of all updates with the voters, which are the largest exchange of a step (journal/step-speed.md).

Each pair is computed and sent once. A slice sends a byte for it, whose rounding error is below that of its sketch.
"""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import Table, divide_or_zero
from volary.aggregation.exchange import Arrays, Reduction
from volary.aggregation.sketches import COSINE_UNIT, PRODUCTS_PER_NANOSECOND, Sketches, SlicedSketches, combine_norms
from volary.aggregation.threads import Job, run_jobs
from volary.codec import _native

_CODE_COUNT = 256
_MAX_LEVEL_SPACING = 416
"""In units of 1 / COSINE_UNIT."""
_DISTANCE_PER_SPACING = 14
"""Near 1, the levels are this much closer to each other than to 1. The copy rule compares such distances."""


def submit_voter_cosines(sketches: SlicedSketches, voters: NDArray[np.intp], row_count: int) -> Callable[[], Table]:
    """Like `sketches.submit_cosines` with the rows `voters`, which are distinct, of all `row_count`."""
    shard, voter_count = sketches.shard, len(voters)
    if not shard.is_condensed and (shard.slice_count > 1 or not shard.collective.is_local):
        return sketches.submit_cosines(sketches.select_rows(voters))
    order = np.append(voters, np.delete(np.arange(row_count), voters)).astype(np.uint32)
    is_pair = np.tri(row_count, voter_count, dtype=np.bool_)
    pair_count = int(np.count_nonzero(is_pair))
    code_table = _create_code_table() if shard.is_condensed else b""

    def prepare_slice(part: Sketches, squared_norms: Table) -> tuple[Job, Arrays]:
        cosines: NDArray[Any] = np.empty(pair_count, np.uint8 if code_table else np.float64)
        rows = (*part, np.sqrt(squared_norms))

        def compare_range(start: int, stop: int) -> None:
            _native.compare_pairs(rows, sketches.width, (order, voter_count, start, stop), code_table, cosines)

        job = Job(compare_range, row_count, pair_count * sketches.width // PRODUCTS_PER_NANOSECOND)
        return job, [cosines, squared_norms] if code_table else [cosines]

    def combine(partials: Sequence[Arrays]) -> Arrays:
        if not code_table:
            return partials[0]
        squared_norms = np.array([norms for _, norms in partials])[:, order]
        factors = divide_or_zero(np.sqrt(squared_norms), combine_norms(squared_norms)).astype(np.float32, order="C")
        sums, levels = np.zeros(pair_count, np.float32), _list_levels().astype(np.float32)
        for (codes, _), slice_factors in zip(partials, factors, strict=True):
            _native.add_pairs(codes, levels, slice_factors, voter_count, sums)
        return [np.rint(sums.clip(-COSINE_UNIT, COSINE_UNIT)).astype(np.int16)]

    prepared = list(map(prepare_slice, sketches.parts, sketches.squared_norms))
    run_jobs([job for job, _ in prepared], shard.thread_count)
    get_result = shard.collective.submit_reduction(Reduction([partial for _, partial in prepared], combine))

    def get_cosines() -> Table:
        (pairs,) = get_result()
        table = np.empty(is_pair.shape, pairs.dtype)
        table[is_pair] = pairs
        np.copyto(table[:voter_count], table[:voter_count].T, where=~is_pair[:voter_count])
        cosines: Table = table[np.argsort(order)]
        return cosines / COSINE_UNIT if code_table else cosines

    return get_cosines


@functools.cache
def _list_levels() -> NDArray[np.int64]:
    """Return each code's cosine in units of 1 / COSINE_UNIT. They increase, and include 0 and 1."""
    levels = list(range(0, -COSINE_UNIT, -_MAX_LEVEL_SPACING))[::-1]
    while len(levels) < _CODE_COUNT - 1:
        spacing = min(max((COSINE_UNIT - levels[-1]) // _DISTANCE_PER_SPACING, 1), _MAX_LEVEL_SPACING)
        levels.append(min(levels[-1] + spacing, COSINE_UNIT))
    return np.array([-COSINE_UNIT, *levels])


@functools.cache
def _create_code_table() -> bytes:
    """Return the code of the nearest level, for the 16 bits of each rounded cosine."""
    levels, cosines = _list_levels(), np.arange(2**16, dtype=np.uint16).view(np.int16).astype(np.int64)
    return np.searchsorted(levels[:-1] + levels[1:], 2 * cosines).astype(np.uint8).tobytes()
