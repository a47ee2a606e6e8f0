"""Attacks without the components that reversal and dominance measure (journal/independent-search-reversal.md).

The model approximates the sum of all deltas, and its last change is the parent's delta. Both are public.
"""

import numpy as np

from volary.testbed.attacks.interface import Attack, AttackInput, Vector, compute_norm, retain_largest, scale_to_norm

NOISE_UPDATE_COUNT = 20


def remove_public_components(view: AttackInput, direction: Vector) -> Vector:
    """In each trained tensor, the sent entries keep their norm and are orthogonal to the model and its last change."""
    update = retain_largest(direction)
    for part, is_state in zip(view.layout.slices, view.layout.is_state, strict=True):
        if not is_state:
            values, is_sent = update[part], update[part] != 0
            model, change = scale_to_norm(view.model[part] * is_sent, 1.0), view.model_change[part] * is_sent
            change = scale_to_norm(change - model * (change @ model), 1.0)
            remainder = values - model * (values @ model) - change * (values @ change)
            update[part] = scale_to_norm(remainder, compute_norm(values))
    return update * np.float32(view.strength)


def craft_orthogonal_flip(view: AttackInput) -> Vector:
    return remove_public_components(view, -view.own_update)


def craft_delayed_flip(view: AttackInput) -> Vector:
    """Noise first erases the mean direction against which the filter would measure a turn (journal/repayment.md)."""
    if view.update_index >= NOISE_UPDATE_COUNT:
        return craft_orthogonal_flip(view)
    return remove_public_components(view, view.rng.permutation(view.own_update))


ORTHOGONAL_ATTACKS = (
    Attack("orthogonal_flip", craft_orthogonal_flip, 10.0),
    Attack("delayed_orthogonal_flip", craft_delayed_flip, 10.0),
)
