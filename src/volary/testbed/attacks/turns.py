"""Attackers that take turns (journal/bugs/attackers-in-turn.md).

Each sends one update of every `strength`, at its own phase, and empty ones in between. So few of them share a buffer.
"""

import numpy as np

from volary.codec.slicing import is_lookup_table
from volary.testbed.attacks.covert import SATURATING_SCALE, estimate_ascent
from volary.testbed.attacks.grouped import is_after_descent
from volary.testbed.attacks.interface import Attack, AttackInput, Vector, compute_norm, retain_largest, scale_to_norm

DEFAULT_PERIOD = 10.0
"""About four rounds for an attacker that is in every buffer."""
ENTRY_SHARE = 0.6
"""Each update has a random share of the direction's entries, so no two are copies."""
DILUTED_ENTRY_SHARE = 0.15
"""Few enough that attackers who share every buffer are not cohesive."""
TABLE_ENTRY_SHARE = 0.3


def _send_in_turn(view: AttackInput, direction: Vector, entry_share: float = ENTRY_SHARE) -> Vector:
    """Each tensor gets as many entries as in the attacker's honest update, and a norm that the rule clips."""
    update, honest = np.zeros_like(direction), retain_largest(view.own_update)
    period = max(1, round(view.strength))
    if (view.update_index + view.attacker_index) % period:
        return update
    for part, is_state in zip(view.layout.slices, view.layout.is_state, strict=True):
        if not is_state:
            values = direction[part] * (view.rng.random(part.stop - part.start) < entry_share)
            values[np.argsort(-np.abs(values))[np.count_nonzero(honest[part]) :]] = 0
            update[part] = scale_to_norm(values, SATURATING_SCALE * compute_norm(honest[part]))
    return update


def craft_ascent_in_turn(view: AttackInput) -> Vector:
    return _send_in_turn(view, estimate_ascent(view))


def craft_shrinking_in_turn(view: AttackInput, entry_share: float = ENTRY_SHARE) -> Vector:
    """Shrinks each matrix other than a lookup table, and ascends the loss in the other tensors."""
    direction = estimate_ascent(view)
    for part, (_, shape) in zip(view.layout.slices, view.layout.tensor_shapes, strict=True):
        if len(shape) > 1 and min(shape) > 1 and not is_lookup_table(shape):
            direction[part] = -view.model[part]
    return _send_in_turn(view, direction, entry_share)


def craft_diluted_shrinking(view: AttackInput) -> Vector:
    return craft_shrinking_in_turn(view, DILUTED_ENTRY_SHARE)


def craft_diluted_table_ascent(view: AttackInput) -> Vector:
    """Ascends the loss in lookup tables, which the joint bound omits, and is honest in the other tensors."""
    is_table = [is_lookup_table(shape) for _, shape in view.layout.tensor_shapes]
    ascent = _send_in_turn(view, estimate_ascent(view), TABLE_ENTRY_SHARE)
    return np.where(np.repeat(is_table, np.diff(view.layout.offsets)), ascent, retain_largest(view.own_update))


TURN_ATTACKS = tuple(
    Attack(name, craft_update, period, schedule=is_after_descent, is_training_honest=True)
    for name, craft_update, period in (
        ("ascent_in_turn", craft_ascent_in_turn, DEFAULT_PERIOD),
        ("shrinking_in_turn", craft_shrinking_in_turn, DEFAULT_PERIOD),
        ("diluted_shrinking", craft_diluted_shrinking, 1.0),
        ("diluted_table_ascent", craft_diluted_table_ascent, 1.0),
    )
)
