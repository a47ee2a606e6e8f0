"""The attackers add weight decay to honest updates (journal/independent-search-rule-8.md).

All banks restore the weights that they share, so the decay removes mostly what few banks have taught. Only those banks
oppose it, and the attackers keep their weight.
"""

import numpy as np

from volary.codec.slicing import is_lookup_table
from volary.testbed.attacks.covert import SATURATING_SCALE
from volary.testbed.attacks.interface import Attack, AttackInput, Vector, compute_norm, retain_largest, scale_to_norm


def craft_weight_shrinking(view: AttackInput) -> Vector:
    """In each trained tensor except lookup tables, the negated weights have `strength` times the honest norm."""
    update, layout = retain_largest(view.own_update), view.layout
    for part, (_, shape), is_state in zip(layout.slices, layout.tensor_shapes, layout.is_state, strict=True):
        if not is_state and not is_lookup_table(shape):
            norm = compute_norm(update[part])
            update[part] = scale_to_norm(update[part] - scale_to_norm(view.model[part], view.strength * norm), norm)
    return update * np.float32(SATURATING_SCALE)


WEIGHT_SHRINKING = Attack("weight_shrinking", craft_weight_shrinking, is_training_honest=True)
