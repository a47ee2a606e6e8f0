"""Measures how each trainer's update changes after the model has moved (journal/response-test.md).

A buffer moves the model along the mean of its updates. Every loss curves upwards along that direction, so the next
update of an honest trainer asks for less of it, however unusual its data is. A negated update asks for more.
"""

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import divide_or_zero
from volary.aggregation.arrivals import Arrivals
from volary.aggregation.kernels import Sketches, Table
from volary.aggregation.similarity import Comparison, compute_cosines
from volary.aggregation.state import Reference

GROUP_COUNT = 4
"""Of banks. An update is compared with the mean of the other groups, since its own noise would pass as a response."""
REFERENCE_COUNT = 4
MAX_RESPONSE_ROUNDS = 1.6
"""Longer work averages over many movements, and shows no response to one of them."""

_COEFFICIENT_SCALE = 2.0**24


def measure_responses(
    comparison: Comparison, references: tuple[Reference, ...], histories: NDArray[np.void], arrivals: Arrivals
) -> tuple[Table, NDArray[np.bool_]]:
    """Return the decrease of each trainer's cosine with the reference of its previous update, and which are known."""
    responses, is_known = np.zeros(len(histories)), np.zeros(len(histories), np.bool_)
    for reference in references:
        is_selected = (histories["clock"] == reference.clock) & (arrivals.intervals < MAX_RESPONSE_ROUNDS)
        cosines = _compute_reference_cosines(comparison.fixed_sketches, reference, histories["group"])
        responses[is_selected] = (histories["reference_cosine"] - cosines)[is_selected]
        is_known |= is_selected
    return responses, is_known


def add_reference(
    comparison: Comparison,
    references: tuple[Reference, ...],
    histories: NDArray[np.void],
    arrivals: Arrivals,
    votes: Table,
) -> tuple[Reference, ...]:
    """Return the references for the next version, and record each update's group and cosine in `histories`.

    The references must span a round, so a round of many small buffers keeps only some of them.
    """
    if references and REFERENCE_COUNT * (arrivals.clock - references[-1].clock) < arrivals.round_length:
        return references
    sketches, groups = comparison.fixed_sketches, comparison.banks % GROUP_COUNT
    coefficients = divide_or_zero(
        _COEFFICIENT_SCALE * votes * sketches.units, np.sqrt(sketches.compute_squared_norms())
    )
    is_other_group = np.not_equal.outer(np.arange(GROUP_COUNT), groups)
    sums = np.einsum("gk,kw->gw", is_other_group * coefficients.astype(np.int64), sketches.rows)
    reference = Reference(arrivals.clock, np.packbits(sums > 0, axis=1).tobytes())
    histories["group"] = groups
    histories["reference_cosine"] = _compute_reference_cosines(sketches, reference, groups)
    return (*references, reference)[-REFERENCE_COUNT:]


def _compute_reference_cosines(sketches: Sketches, reference: Reference, groups: NDArray[np.intp]) -> Table:
    packed = np.frombuffer(reference.signs, np.uint8).reshape(GROUP_COUNT, -1)
    rows = np.unpackbits(packed, axis=1, count=sketches.rows.shape[1]).astype(np.int16) * 2 - 1
    return np.asarray(compute_cosines(sketches, Sketches(rows, np.ones(GROUP_COUNT)))[np.arange(len(groups)), groups])
