"""Measures how each trainer's update changes after the model has moved (journal/response-test.md).

A buffer moves the model along the mean of its updates. Every loss curves upwards along that direction, so the next
update of an honest trainer asks for less of it, however unusual its data is. A negated update asks for more.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import divide_or_zero
from volary.aggregation.arrivals import Arrivals
from volary.aggregation.exchange import Reduction
from volary.aggregation.kernels import Table
from volary.aggregation.similarity import REFERENCE_ROW_COUNT, Comparison
from volary.aggregation.sketches import Sketches, SlicedSketches
from volary.aggregation.state import Reference
from volary.codec import _native

GROUP_COUNT = REFERENCE_ROW_COUNT
"""Of banks. An update is compared with the mean of the other groups, since its own noise would pass as a response."""
REFERENCE_COUNT = 4
MAX_RESPONSE_ROUNDS = 1.6
"""Longer work averages over many movements, and shows no response to one of them."""

_COEFFICIENT_SCALE = 2.0**24


def measure_responses(
    comparison: Comparison, histories: NDArray[np.void], arrivals: Arrivals
) -> tuple[Table, NDArray[np.bool_]]:
    """Return the decrease of each trainer's cosine with the reference of its previous update, and which are known."""
    responses, is_known = np.zeros(len(histories)), np.zeros(len(histories), np.bool_)
    for reference, group_cosines in comparison.reference_cosines:
        is_selected = (histories["clock"] == reference.clock) & (arrivals.intervals < MAX_RESPONSE_ROUNDS)
        cosines = group_cosines[np.arange(len(histories)), histories["group"]]
        responses[is_selected] = (histories["reference_cosine"] - cosines)[is_selected]
        is_known |= is_selected
    return responses, is_known


def submit_reference(
    comparison: Comparison,
    references: tuple[Reference, ...],
    histories: NDArray[np.void],
    arrivals: Arrivals,
    votes: Table,
) -> Callable[[], tuple[Reference, ...]]:
    """Return a function that returns the next version's references, and adds the groups and cosines to `histories`.

    The references must span a round, so a round of many small buffers keeps only some of them.
    """
    if references and REFERENCE_COUNT * (arrivals.clock - references[-1].clock) < arrivals.round_length:
        return lambda: references
    sketches, groups = comparison.fixed_sketches, comparison.banks % GROUP_COUNT
    shard = sketches.shard

    def compute_signs(part: Sketches) -> Sketches:
        coefficients = divide_or_zero(_COEFFICIENT_SCALE * votes * part.units, comparison.fixed_norms)
        # Only a row of zeros can have a unit above the norm.
        integers = np.minimum(coefficients, _COEFFICIENT_SCALE).astype(np.int32)
        sums = np.zeros((GROUP_COUNT, sketches.width), np.int64)
        _native.sum_rows(part.rows, integers, groups.astype(np.uint32), sketches.width, sums)
        return Sketches((sums.sum(axis=0) > sums).astype(np.int16) * 2 - 1, np.ones(GROUP_COUNT))

    signs = SlicedSketches(shard, list(map(compute_signs, sketches.parts)), sketches.width)
    get_cosines = sketches.submit_cosines(signs)
    partials = [[np.packbits(part.rows > 0, axis=1)] for part in signs.parts]
    get_signs = shard.collective.submit_reduction(Reduction(partials, lambda partials: [np.array(partials)]))
    if not shard.is_condensed:
        get_signs()

    def get_references() -> tuple[Reference, ...]:
        histories["group"] = groups
        histories["reference_cosine"] = get_cosines()[np.arange(len(groups)), groups]
        return (*references, Reference(arrivals.clock, get_signs()[0].tobytes()))[-REFERENCE_COUNT:]

    return get_references
