"""Limits the entries of lookup tables that few updates change (journal/rare-entry-limit.md).

Attackers can be the majority of those updates, for example in the rows of one bank's card products. Their number
then counts for little, and one trainer of that bank pushes back as hard as the strongest of them.

Invariant: in such an entry, the largest increase and the largest decrease count in full, and all other updates together
count at most as much as half a typical peak. Sums below that bound, which are nearly all honest ones, stay exact.
"""

import numpy as np

from volary.aggregation.bounds import Bounds
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table
from volary.aggregation.rule8.filter.allowances import LAST_RULE_VERSION_WITH_ALLOWANCES
from volary.codec.layout import FloatArray
from volary.codec.slicing import is_lookup_table

REMAINDER_PEAK_SHARE = 0.5
GROUP_SIZE = 40
"""In updates. A larger buffer's bound grows in proportion, as its honest sums do while they agree."""
FADE_ROUNDS = 10.0
"""From rule version 9 on, that growth lasts this long, and then fades for as long. Later only attackers gain by it."""

_MAX_MAGNITUDE = 2.0**64
"""Keeps the product of a value and its coefficient finite in float32."""


def bound_rare_entries(
    inputs: RuleInput,
    bounds: Bounds,
    votes: Table,
    masses: Table,
    divisor: float,
    mean: FloatArray,
    elapsed_rounds: float,
) -> None:
    """Change in place those entries of `mean` that at most 2f updates, and at most half of them, change.

    `mean` is the sum of the bounded updates, each times its vote over its mass, divided by `divisor`.
    """
    batch, byzantine_count = inputs.batch, inputs.seal.max_byzantine_count
    is_table = np.array([is_lookup_table(shape) for _, shape in batch.layout.tensor_shapes]) & ~batch.layout.is_state
    if byzantine_count <= 1 or not is_table.any() or bounds.limits.ndim == 0:
        return
    limits = np.minimum(bounds.limits, _MAX_MAGNITUDE)
    coefficients = is_table * bounds.scales * (votes / masses / divisor)[:, None]
    max_contributor_count = min(2 * byzantine_count, (int(np.count_nonzero(votes)) + inputs.missing_count) // 2)
    group_count = max(1.0, batch.update_count / GROUP_SIZE)
    if inputs.seal.rule_version > LAST_RULE_VERSION_WITH_ALLOWANCES:
        group_count -= (group_count - 1) * min(max(elapsed_rounds - FADE_ROUNDS, 0.0) / FADE_ROUNDS, 1.0)
    peaks = np.min(limits * bounds.scales / masses[:, None], axis=0, where=bounds.scales > 0, initial=_MAX_MAGNITUDE)
    max_deviations = REMAINDER_PEAK_SHARE * group_count * peaks / divisor
    batch.clip_rare_entries(coefficients, limits, max_contributor_count, mean, max_deviations=max_deviations)
