"""Reductions that give the same bits on every machine.

The rules use only these, sorting, and elementwise +, -, *, / and sqrt, which IEEE 754 rounds exactly. `np.sum`, `@`,
`np.exp` and `**` depend on the instruction set and the library version.
"""

import math
from typing import TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from volary.codec import _native

Table: TypeAlias = NDArray[np.float64]


def sum_in_order(values: Table, axis: int = -1) -> Table:
    """Add from the first index to the last."""
    values = np.ascontiguousarray(values, np.float64)
    term_count, *inner_shape = values.shape[axis:]
    sums = np.empty((*values.shape[:axis], *inner_shape))
    _native.sum_in_order(values, term_count, math.prod(inner_shape), sums)
    return sums


def divide_or_zero(numerators: ArrayLike, denominators: ArrayLike) -> Table:
    """Return 0 where the denominator is not positive."""
    dividends, divisors = np.asarray(numerators, np.float64), np.asarray(denominators, np.float64)
    quotients = np.zeros(np.broadcast(dividends, divisors).shape)
    np.divide(dividends, divisors, out=quotients, where=divisors > 0)
    return quotients


def compute_median(values: Table) -> float:
    ordered = np.sort(values)
    return float(ordered[(len(ordered) - 1) // 2] + ordered[len(ordered) // 2]) / 2


def compute_weighted_quantile(values: Table, weights: Table, share: float) -> float:
    """Return the least of `values` up to which the `weights` sum to `share` of their total."""
    order = np.argsort(values, kind="stable")
    upper_ends = np.cumsum(weights[order])
    return float(values[order[np.searchsorted(upper_ends, share * upper_ends[-1])]])


def compute_weighted_mean(values: Table, weights: Table) -> Table:
    """Average over the last axis. The mean is 0 where all `weights` are 0."""
    return divide_or_zero(sum_in_order(values * weights), sum_in_order(weights))


def compute_trimmed_mean(values: Table, weights: Table, trimmed_share: float) -> Table:
    """Like `compute_weighted_mean`, without the lowest and the highest `trimmed_share` (below 0.5) of the weight."""
    values, weights = (np.ascontiguousarray(table, np.float64) for table in (values, weights))
    keys, means, width = np.empty(values.shape, np.uint64), np.empty(values.shape[:-1]), values.shape[-1]
    _native.encode_sort_keys(values, width, keys)
    keys.sort()
    _native.compute_trimmed_means(values, weights, keys, width, trimmed_share, means)
    return means
