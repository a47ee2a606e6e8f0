"""Merges the tensors that no gradient trains, such as the running statistics of BatchNorm (journal/state-tensors.md).

An update holds its trainer's values minus those of the version that it had at the submit.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import compute_median, compute_weighted_quantile, divide_or_zero, sum_in_order
from volary.aggregation.coordinates import map_coordinates
from volary.aggregation.exchange import Arrays, Reduction
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table
from volary.aggregation.matrices import multiply_matrices, round_operand
from volary.aggregation.slice_kernels import SliceBatch
from volary.codec.layout import FloatArray

STALENESS_FACTOR = 3
"""A difference that is s versions old does not overshoot if it is divided by 1 + 3s."""
MEDIAN_DIRECTION_COUNT = 4
_POWER_ITERATION_COUNT = 6


def merge_model_state(inputs: RuleInput, votes: Table, change: FloatArray) -> Callable[[], Table]:
    """Overwrite those tensors of `change` with a robust weighted mean. Each slice merges its part of a tensor alone.

    Return a function that returns each update's largest factor in that mean, or 0 if the mean has none of its values.
    """
    layout, shard, byzantine_count = inputs.batch.layout, inputs.batch.shard, inputs.seal.max_byzantine_count
    if not layout.is_state.any():
        return lambda: np.zeros(len(votes))
    for tensor, values in shard.list_parts(change):
        if layout.is_state[tensor]:
            values[:] = 0
    divisors = 1 + STALENESS_FACTOR * inputs.staleness
    shares = divide_or_zero(votes, sum_in_order(votes))

    def merge_slice(batch: SliceBatch, slice_change: FloatArray) -> Arrays:
        offsets = [part.values.start for part in batch.model_slice.parts]

        def merge_part(coordinates: NDArray[np.intp], values: Table) -> Table:
            values /= divisors
            tensor_starts = np.flatnonzero(np.diff(np.searchsorted(offsets, coordinates, side="right"))) + 1
            tensors = [_merge_tensor(tensor, shares, byzantine_count) for tensor in np.split(values, tensor_starts)]
            slice_change[coordinates] = np.concatenate([means for means, _ in tensors])
            return np.asarray(np.max([factors for _, factors in tensors], axis=0))

        parts = map_coordinates(merge_part, batch, layout.is_state, byzantine_count)
        return [np.max([np.zeros(len(votes)), *parts], axis=0)]

    partials = shard.map_in_threads(merge_slice, inputs.batch.slice_batches, shard.split_values(change))
    reduction = Reduction(partials, lambda partials: [np.max([factors for (factors,) in partials], axis=0)])
    get_result = shard.collective.submit_reduction(reduction)
    return lambda: get_result()[0]


def _merge_tensor(values: Table, shares: Table, byzantine_count: int) -> tuple[Table, Table]:
    """Return one value per row of [coordinate, update], and each update's factor.

    Each result lies between two honest values, or between 0 and one in a buffer without an honest majority. Attackers
    shift it by at most their `shares` times the median norm. The clipping is symmetric, since f values at one end
    would make a trimmed mean omit the f honest values at the other end.
    """
    update_count = values.shape[1]
    ordered = np.pad(values, ((0, 0), (0, max(0, 2 * byzantine_count + 1 - update_count))))
    ordered.sort()
    lowest, highest = ordered[:, byzantine_count], ordered[:, -1 - byzantine_count]
    limits = np.sort(np.abs(ordered))[:, -1 - byzantine_count]
    relative = round_operand(np.clip(values * divide_or_zero(1.0, limits)[:, None], -1.0, 1.0), len(values))
    norms = np.sqrt(np.einsum("ij,ij->j", relative, relative))
    factors = np.minimum(divide_or_zero(compute_median(norms), norms), 1.0)
    points = relative * factors
    for _ in range(MEDIAN_DIRECTION_COUNT):
        points = _collapse_principal_direction(points, shares)
    means = limits * multiply_matrices(points, shares[:, None])[:, 0]
    return np.clip(means, lowest, highest), factors


def _collapse_principal_direction(points: Table, shares: Table) -> Table:
    """Move the columns of `points` to their weighted median along the direction in which they vary most.

    Attackers shift a mean far only if they agree on a direction, which then has a large variance.
    """
    offsets = points - multiply_matrices(points, shares[:, None])
    offsets = round_operand(offsets, max(offsets.shape))
    direction = offsets[:, np.argmax(np.einsum("ij,ij->j", offsets, offsets))]
    for _ in range(_POWER_ITERATION_COUNT):
        direction = offsets @ round_operand(round_operand(direction, max(offsets.shape)) @ offsets, max(offsets.shape))
        direction = divide_or_zero(direction, np.sqrt(sum_in_order(direction * direction)))
    projections = round_operand(direction, max(offsets.shape)) @ offsets
    return points - np.outer(direction, projections - compute_weighted_quantile(projections, shares, 0.5))
