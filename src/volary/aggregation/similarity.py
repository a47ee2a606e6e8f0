"""Cosines between the bounded updates, and the rule that near copies share one norm budget (journal/trust.md)."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import divide_or_zero, sum_in_order
from volary.aggregation.bounds import Bounds
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import DEFAULT_SKETCH_WIDTH, Table, sketch_delta
from volary.aggregation.sketches import Probe, SlicedSketches
from volary.aggregation.state import Reference
from volary.aggregation.voter_cosines import submit_voter_cosines
from volary.protocol.roster import get_bank

COPY_DISTANCE_SHARE = 0.2
"""Of the median cosine distance to the nearest other update. A closer update counts partly as a copy."""
TOLERATED_GROUP_SHARE = 0.05
"""Of the buffer, but at least the next: the partial copies that an update may have within that whole distance."""
MIN_TOLERATED_GROUP = 2.0
REFERENCE_ROW_COUNT = 4
_MIN_SLICE_SKETCH_WIDTH = 2048
"""A slice with half of an update's squared norm then adds the error of one sketch of DEFAULT_SKETCH_WIDTH."""
_FIXED_SKETCH_SEED = b"response"
_FIXED_SKETCH_WIDTH = 4096


class Comparison(NamedTuple):
    cosines: Table
    """[update, voter], like `is_other_bank`."""
    is_other_bank: NDArray[np.bool_]
    voters: NDArray[np.intp]
    delta_cosines: Table
    """Of each update with the parent's delta."""
    banks: NDArray[np.intp]
    """The index of each update's bank among those of the buffer."""
    fixed_sketches: SlicedSketches
    """Under one hash for all versions, so that they compare with earlier buffers."""
    fixed_norms: Table
    reference_cosines: list[tuple[Reference, Table]]
    """[update, row of the reference]."""


def sketch_updates(
    inputs: RuleInput,
    bounds: Bounds,
    tensor_factors: Table | float = 1.0,
    extra_widths: Mapping[bytes, int] = {},
    probe: Probe | None = None,
) -> list[SlicedSketches]:
    """Return the two sketches for `compare_updates`, and one for each seed in `extra_widths`, without an exchange."""
    slice_count = inputs.batch.shard.slice_count
    width = max(DEFAULT_SKETCH_WIDTH // slice_count, _MIN_SLICE_SKETCH_WIDTH)
    fixed_width = min(2 * _FIXED_SKETCH_WIDTH // slice_count, _FIXED_SKETCH_WIDTH)
    seeds, widths = [inputs.seal.seed, _FIXED_SKETCH_SEED, *extra_widths], [width, fixed_width, *extra_widths.values()]
    return inputs.batch.compute_sliced_sketches(seeds, bounds.scales * tensor_factors, bounds.limits, widths, probe)


def compare_updates(
    inputs: RuleInput,
    update_sketches: Sequence[SlicedSketches],
    references: Sequence[Reference],
    tensor_factors: Table | float = 1.0,
) -> Comparison:
    """This costs one exchange. The cosines' hash comes from the seal's seed, so no trainer can hide a direction."""
    shard, seed, voters = inputs.batch.shard, inputs.seal.seed, inputs.select_voters()
    sketches, fixed_sketches = update_sketches
    delta = sketch_delta(shard, inputs.parent_delta, seed, ~shard.layout.is_state * tensor_factors, sketches.width)
    get_cosines = submit_voter_cosines(sketches, voters, len(inputs.trainers))
    get_delta_cosines = sketches.submit_cosines(delta)
    get_fixed_norms = fixed_sketches.submit_norms()
    # A reference of an unsliced rule has other columns.
    size = shard.slice_count * REFERENCE_ROW_COUNT * math.ceil(fixed_sketches.width / 8)
    pending = [
        (reference, fixed_sketches.submit_cosines(fixed_sketches.unpack_signs(reference.signs, REFERENCE_ROW_COUNT)))
        for reference in references
        if shard.slice_count == 1 or len(reference.signs) == size
    ]
    banks = np.unique([get_bank(trainer) for trainer in inputs.trainers], return_inverse=True)[1]
    return Comparison(
        cosines=get_cosines(),
        is_other_bank=banks[:, None] != banks[voters],
        voters=voters,
        delta_cosines=get_delta_cosines()[:, 0],
        banks=banks,
        fixed_sketches=fixed_sketches,
        fixed_norms=get_fixed_norms(),
        reference_cosines=[(reference, get_result()) for reference, get_result in pending],
    )


def compute_copy_factors(comparison: Comparison, spent_shares: Table, byzantine_count: int) -> Table:
    """Return factors of the weights with which equal updates together spend at most one trainer's norm budget.

    Updates that share only a component keep their weight in a small group. A larger group loses more than it gains.
    """
    distances, voters, update_count = 1 - comparison.cosines, comparison.voters, len(spent_shares)
    nearest_distances = find_nearest_distances(comparison, distances, byzantine_count)
    # An update with little noise is close to all others, and no group of attackers is a third of the buffer.
    group_distances = np.minimum(nearest_distances, np.sort(distances)[:, len(voters) // 3, None])

    def count_copies(max_distances: Table) -> Table:
        shares = np.clip(divide_or_zero(max_distances - distances, max_distances), 0.0, 1.0)
        return sum_in_order(shares * spent_shares[voters]) * (update_count / len(voters))

    copied_shares = spent_shares + count_copies(COPY_DISTANCE_SHARE * nearest_distances)
    group_ratios = count_copies(group_distances) / max(TOLERATED_GROUP_SHARE * update_count, MIN_TOLERATED_GROUP)
    factors: Table = 1 / np.maximum(np.maximum(copied_shares, group_ratios * group_ratios), 1.0)
    return factors


def find_nearest_distances(comparison: Comparison, distances: Table, byzantine_count: int) -> Table:
    """Return for each [update, voter] the median distance to the nearest other update, or 0 if both are the same.

    Trainers of one bank are more alike than others, so their pairs may have a smaller distance of their own. A median
    needs over 2f distances, and is at least the next after the 2f that f attackers can set by copying f others.
    """
    is_own_bank = ~comparison.is_other_bank & np.not_equal.outer(np.arange(len(distances)), comparison.voters)
    nearest_distances, median = np.zeros_like(distances), 1.0
    for is_pair in (comparison.is_other_bank, is_own_bank):
        nearest = np.sort(distances.min(axis=1, where=is_pair, initial=1.0)[is_pair.any(axis=1)])
        if len(nearest) > 2 * byzantine_count:
            median = min(median, nearest[max(len(nearest) // 2, 2 * byzantine_count)])
        nearest_distances[is_pair] = median
    return nearest_distances
