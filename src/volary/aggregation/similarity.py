"""Cosines between the bounded updates, and the rule that near copies share one norm budget (journal/trust.md)."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import divide_or_zero, sum_in_order
from volary.aggregation.bounds import Bounds
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Sketches, Table, UpdateBatch
from volary.protocol.roster import get_bank

COPY_DISTANCE_SHARE = 0.5
"""Of the median cosine distance to the nearest other update. A closer update counts partly as a copy."""


class Comparison(NamedTuple):
    cosines: Table
    """[update, voter], like `is_other_bank`."""
    is_other_bank: NDArray[np.bool_]
    voters: NDArray[np.intp]
    delta_cosines: Table
    """Of each update with the parent's delta."""
    bank_count: int


def compare_updates(inputs: RuleInput, bounds: Bounds) -> Comparison:
    """The sketches' hash comes from the seal's seed, so no trainer can hide a direction from it."""
    layout, seed, voters = inputs.batch.layout, inputs.seal.seed, inputs.select_voters()
    (sketches,) = inputs.batch.compute_sketches(seed, bounds.scales, bounds.limits)
    (delta,) = UpdateBatch(layout, [inputs.parent_delta]).compute_sketches(seed, ~layout.is_state)
    banks = np.unique([get_bank(trainer) for trainer in inputs.trainers], return_inverse=True)[1]
    cosines = _compute_cosines(sketches, sketches.select_rows(voters))
    return Comparison(
        cosines, banks[:, None] != banks[voters], voters, _compute_cosines(sketches, delta)[:, 0], int(banks.max()) + 1
    )


def compute_copy_factors(comparison: Comparison, spent_shares: Table) -> Table:
    """Return factors of the weights with which equal updates together spend at most one trainer's norm budget.

    Trainers of one bank are more alike than others, so their pairs may have a smaller distance of their own.
    """
    voters, update_count = comparison.voters, len(spent_shares)
    distances, copy_shares = 1 - comparison.cosines, np.zeros_like(comparison.cosines)
    is_own_bank = ~comparison.is_other_bank & np.not_equal.outer(np.arange(update_count), voters)
    copy_distance = 1.0
    for is_pair in (comparison.is_other_bank, is_own_bank):
        if is_pair.any():
            nearest = np.sort(distances.min(axis=1, where=is_pair, initial=1.0)[is_pair.any(axis=1)])
            copy_distance = min(copy_distance, COPY_DISTANCE_SHARE * nearest[len(nearest) // 2])
            copy_shares += is_pair * np.clip(divide_or_zero(copy_distance - distances, copy_distance), 0.0, 1.0)
    copied_shares = sum_in_order(copy_shares * spent_shares[voters]) * (update_count / len(voters))
    factors: Table = 1 / np.maximum(spent_shares + copied_shares, 1.0)
    return factors


def _compute_cosines(left: Sketches, right: Sketches) -> Table:
    """Return the cosine of each row of `left` with each row of `right`; 0 for a zero row."""
    norm_products = np.outer(np.sqrt(left.compute_squared_norms()), np.sqrt(right.compute_squared_norms()))
    return divide_or_zero(left.compute_products(right), norm_products)
