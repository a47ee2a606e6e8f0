"""Bounds on how far one trainer can move the model per round, in any tensor and in any coordinate."""

import math
from typing import NamedTuple

import numpy as np

from volary.aggregation.arithmetic import compute_weighted_quantile, divide_or_zero, sum_in_order
from volary.aggregation.arrivals import Arrivals
from volary.aggregation.kernels import Table, UpdateBatch

TYPICAL_QUANTILE = 0.6
MIN_BOUND_SHARE = 0.03
"""Of the typical update's norm. Any tensor or coordinate may change by this, even if no other update changes it."""
BOOST_NOISE_SHARE = 0.5
"""The largest boost over sqrt(round length), which is the norm of a round's sum of unrelated updates."""
BOOST_POOL_SHARE = 0.3
"""Boosts add at most this many updates per update of the buffer, so f trainers gain little by returning together."""
INITIAL_NORM = 1.0
INITIAL_PEAK = 0.1
"""The typical values of every tensor until a buffer has had an honest majority."""


class Bounds(NamedTuple):
    scales: Table
    """[update, tensor], like `limits`; both are arguments of the kernels. 0 for a tensor of model state."""
    limits: Table
    relative_norms: Table
    """Each scaled update's norm, where 1 is the norm budget of one round."""
    typical_values: bytes = b""
    """As float32: each tensor's norm, each tensor's peak, and an update's norm. Empty without an honest majority."""


def compute_norms(batch: UpdateBatch) -> Table:
    return np.sqrt(sum_in_order(batch.statistics.squared_norms))


def compute_boosts(arrivals: Arrivals, record_weights: Table) -> Table:
    """Return factors of at least 1. An update after n rounds counts n times, which keeps a slow trainer's influence."""
    excesses = np.maximum(np.minimum(arrivals.intervals, BOOST_NOISE_SHARE * math.sqrt(arrivals.round_length)) - 1, 0.0)
    pool = BOOST_POOL_SHARE * len(excesses)
    boosts: Table = 1 + excesses * (pool / max(pool, float(sum_in_order(excesses * record_weights))))
    return boosts


def compute_bounds(
    batch: UpdateBatch, masses: Table, boosts: Table, byzantine_count: int, previous_typical_values: bytes
) -> Bounds:
    """Clip each tensor's L2 norm and largest value to the typical ones times the update's mass, then boost it.

    In a buffer of at most 2 * `byzantine_count`, `previous_typical_values` count as the missing honest updates.
    """
    is_trained = ~batch.layout.is_state
    norms = np.sqrt(batch.statistics.squared_norms) * is_trained
    values = np.column_stack([norms, batch.statistics.max_magnitudes, _combine_norms(norms)])
    if previous_typical_values:
        previous = np.frombuffer(previous_typical_values, "<f4").astype(np.float64)
    else:
        previous = np.append(np.repeat([INITIAL_NORM, INITIAL_PEAK], len(is_trained)), INITIAL_NORM)
    missing_count = max(0, 2 * byzantine_count + 1 - batch.update_count)
    padded_masses = np.pad(masses, (0, missing_count), constant_values=1.0)
    typical = _find_typical_values(np.vstack([values, *[previous] * missing_count]), padded_masses, byzantine_count)
    (typical_norms, typical_peaks), min_bound = np.split(typical[:-1], 2), MIN_BOUND_SHARE * typical[-1]
    norm_bounds, peak_bounds = np.maximum(typical_norms, min_bound), np.maximum(typical_peaks, min_bound)
    scales = np.minimum(divide_or_zero(np.outer(masses, norm_bounds), norms), 1.0)
    limits = divide_or_zero(np.outer(masses, peak_bounds), scales)
    scales *= boosts[:, None]
    relative_norms = divide_or_zero(_combine_norms(scales * norms), _combine_norms(norm_bounds * is_trained))
    is_measured = not missing_count and typical[-1] > 0
    return Bounds(scales, limits, relative_norms, typical.astype("<f4").tobytes() if is_measured else b"")


def skip_bounds(batch: UpdateBatch, boosts: Table) -> Bounds:
    return Bounds(np.outer(boosts, ~batch.layout.is_state), np.array(math.inf), boosts)


def _combine_norms(tensor_norms: Table) -> Table:
    return np.sqrt(sum_in_order(tensor_norms * tensor_norms))


def _find_typical_values(values: Table, masses: Table, byzantine_count: int) -> Table:
    """Return one value per column of [update, tensor], which lies between the values of two honest updates."""
    ordered = np.sort(values, axis=0)
    quantiles = np.array([compute_weighted_quantile(column, masses, TYPICAL_QUANTILE) for column in values.T])
    return np.asarray(np.clip(quantiles, ordered[byzantine_count], ordered[-1 - byzantine_count]))
