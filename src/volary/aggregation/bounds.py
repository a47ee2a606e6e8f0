"""Bounds on the norm that a trainer may spend, and on how much of it one tensor or coordinate may take."""

import math
from typing import NamedTuple

import numpy as np

from volary.aggregation.arithmetic import compute_median, compute_weighted_quantile, divide_or_zero, sum_in_order
from volary.aggregation.arrivals import Arrivals
from volary.aggregation.kernels import Table, UpdateBatch

CREDIT_PER_ROUND = 0.9
"""In typical norms, like the next two."""
MAX_SPENT_CREDIT = 10.0
MAX_SAVED_CREDIT = 0.3
POOLED_NORM = 1.5
POOL_PER_UPDATE = 0.2
"""A buffer's norms above POOLED_NORM share a pool, so that f trainers cannot spend their credit at once."""
MIN_SHAPE_BOUND = 0.03
"""Share of an update's norm that any tensor or coordinate may take, even if no other update changes it."""
SHAPE_TOLERANCE = 1.1
"""Times the median share. Attackers move their norm to the tensors in which honest updates resist least."""
MAX_SHAPE_SLACK = 4.0
"""An update that spends 1 / n of its credit may concentrate n times as much on a tensor or coordinate, up to this."""
TYPICAL_NORM_QUANTILE = 0.25
"""Attackers always spend their credit. A low quantile lets most honest trainers do so too, however their norms vary."""
UPPER_NORM_SHARE = 0.3
"""Of the norm that 3/8 of the buffer exceed. It is the least typical norm, for when many have little left to learn."""


class Bounds(NamedTuple):
    scales: Table
    """[update, tensor], like `limits`; both are arguments of the kernels."""
    limits: Table
    relative_norms: Table
    """Upper bound of each scaled update's norm, in typical norms."""
    norm_credits: Table
    """What each trainer has left."""


def compute_norms(batch: UpdateBatch) -> Table:
    return np.sqrt(sum_in_order(batch.statistics.squared_norms))


def compute_bounds(batch: UpdateBatch, arrivals: Arrivals, norm_credits: Table, byzantine_count: int) -> Bounds:
    """A token bucket per trainer limits norm per round, so submitting more often gains no influence."""
    norms = compute_norms(batch)
    typical_norm = _find_typical_norm(norms, arrivals.masses, byzantine_count)
    credits = np.minimum(norm_credits + CREDIT_PER_ROUND * arrivals.intervals, MAX_SPENT_CREDIT)
    relative_norms = np.minimum(divide_or_zero(norms * arrivals.boosts, typical_norm), credits)
    slacks = np.clip(divide_or_zero(credits, relative_norms), 1.0, MAX_SHAPE_SLACK)
    relative_norms = _limit_to_pool(relative_norms)
    shape_scales, limits = _bound_shapes(batch, norms, slacks, arrivals.masses, byzantine_count)
    scales = shape_scales * divide_or_zero(relative_norms * typical_norm, norms)[:, None]
    return Bounds(scales, limits, relative_norms, np.minimum(credits - relative_norms, MAX_SAVED_CREDIT))


def skip_bounds(batch: UpdateBatch, arrivals: Arrivals, norm_credits: Table) -> Bounds:
    norms = compute_norms(batch)
    relative_norms = divide_or_zero(norms * arrivals.boosts, compute_median(norms))
    return Bounds(arrivals.boosts[:, None], np.array(math.inf), relative_norms, norm_credits)


def _find_typical_norm(norms: Table, masses: Table, byzantine_count: int) -> float:
    """The result lies between the norms of two honest updates."""
    ordered = np.sort(norms)
    upper_norm = ordered[-1 - max(byzantine_count, 3 * len(norms) // 8)]
    min_norm = max(ordered[byzantine_count], UPPER_NORM_SHARE * upper_norm)
    return float(np.clip(compute_weighted_quantile(norms, masses, TYPICAL_NORM_QUANTILE), min_norm, upper_norm))


def _limit_to_pool(relative_norms: Table) -> Table:
    excesses = np.maximum(relative_norms - POOLED_NORM, 0.0)
    pool = POOL_PER_UPDATE * len(excesses)
    return relative_norms - excesses * (1 - pool / max(pool, float(sum_in_order(excesses))))


def _bound_shapes(
    batch: UpdateBatch, norms: Table, slacks: Table, masses: Table, byzantine_count: int
) -> tuple[Table, Table]:
    """Return the scales and limits that bound each tensor's L2 and maximum norm."""

    def compute_tensor_bounds(values: Table) -> Table:
        shares = _find_median_shares(divide_or_zero(values, norms[:, None]), masses, byzantine_count)
        return np.outer(slacks * norms, np.maximum(SHAPE_TOLERANCE * shares, MIN_SHAPE_BOUND))

    limits = compute_tensor_bounds(batch.statistics.max_magnitudes)
    tensor_norms = np.sqrt(batch.compute_statistics(limits).squared_norms)
    return np.minimum(divide_or_zero(compute_tensor_bounds(tensor_norms), tensor_norms), 1.0), limits


def _find_median_shares(shares: Table, masses: Table, byzantine_count: int) -> Table:
    """Per tensor, the result lies between the shares of two honest updates."""
    ordered = np.sort(shares, axis=0)
    medians = np.array([compute_weighted_quantile(column, masses, 0.5) for column in shares.T])
    return np.asarray(np.clip(medians, ordered[byzantine_count], ordered[-1 - byzantine_count]))
