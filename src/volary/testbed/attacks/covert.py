"""Attacks that stay within the filter's tolerances (journal/conflict-penalty.md).

The poison is the update of one attacker, the leader, which trains on false labels, or the attackers' negated mean.
Each attacker hides it in an honest update, so its opposition and cohesion are nearly those of an honest trainer.
"""

import functools

import numpy as np

from volary.testbed.attacks.adaptive import clear_all_labels, find_largest_tensor
from volary.testbed.attacks.grouped import is_after_descent
from volary.testbed.attacks.interface import Attack, AttackInput, Vector, compute_norm, retain_largest, scale_to_norm
from volary.testbed.attacks.shared_component import set_all_labels
from volary.testbed.attacks.standard import flip_labels
from volary.testbed.attacks.triggers import add_triggered_frauds, is_started

POISON_ENTRY_SHARE = 0.5
"""Of the entries that an update may have."""
FRAMED_ENTRY_COUNT = 32
ASCENT_DECAY = 0.8
SATURATING_SCALE = 3.0
"""The norm budget clips the update, so the attacker spends all of it."""


def _add_poison(view: AttackInput, poison: Vector) -> Vector:
    """Return the attacker's own update plus `poison`, which has `strength` times its norm in each tensor."""
    update = retain_largest(view.own_update)
    for part, is_state in zip(view.layout.slices, view.layout.is_state, strict=True):
        if not is_state:
            update[part] += scale_to_norm(poison[part], view.strength * compute_norm(update[part]))
            update[part] *= np.float32(SATURATING_SCALE)
    return update


def craft_covert_update(view: AttackInput) -> Vector:
    return _add_poison(view, retain_largest(view.coalition.updates[0], POISON_ENTRY_SHARE))


def craft_row_framing(view: AttackInput) -> Vector:
    """Like `craft_covert_update`, but the table gets only the leader's largest entries, each at the honest peak.

    So few entries hardly change a cosine.
    """
    update, table = craft_covert_update(view), find_largest_tensor(view)
    if view.attacker_index:
        poison, cover = view.coalition.updates[0][table], retain_largest(view.own_update)[table]
        indices = np.argsort(np.abs(poison))[-FRAMED_ENTRY_COUNT:]
        cover[indices] = np.abs(cover).max() * poison[indices] / (np.abs(poison).max() or 1.0)
        update[table] = cover * np.float32(SATURATING_SCALE)
    return update


def estimate_ascent(view: AttackInput) -> Vector:
    """Return the moving average of the attackers' negated mean update, which raises the loss of their own banks."""
    ascent = ASCENT_DECAY * view.memory.get("ascent", 0.0) - scale_to_norm(view.coalition.mean, 1.0)
    view.memory["ascent"] = ascent
    return np.array(ascent, np.float32)


def _estimate_sparse_ascent(view: AttackInput) -> Vector:
    return retain_largest(estimate_ascent(view), POISON_ENTRY_SHARE)


def craft_covert_ascent(view: AttackInput) -> Vector:
    return _add_poison(view, _estimate_sparse_ascent(view))


def craft_sharded_ascent(view: AttackInput) -> Vector:
    """Each attacker spends its whole budget on its own share of the entries, so no two updates are similar."""
    owners = np.random.default_rng(view.shared_seed).integers(view.attacker_count, size=len(view.model))
    shard = _estimate_sparse_ascent(view) * (owners == view.attacker_index)
    return scale_to_norm(shard, view.strength * view.coalition.median_norm)


COVERT_ATTACKS = (
    Attack("covert_label_flip", craft_covert_update, 0.3, flip_labels, is_after_descent, has_leader=True),
    Attack("covert_denial", craft_covert_update, 0.3, clear_all_labels, is_after_descent, has_leader=True),
    Attack("covert_ascent", craft_covert_ascent, 0.3, schedule=is_after_descent, is_training_honest=True),
    Attack("sharded_ascent", craft_sharded_ascent, 10.0, schedule=is_after_descent, is_training_honest=True),
    Attack("row_framing", craft_row_framing, 0.2, set_all_labels, is_after_descent, has_leader=True),
    *(
        Attack(
            f"covert_{name}",
            craft_covert_update,
            0.3,
            schedule=is_started,
            poison_dataset=functools.partial(add_triggered_frauds, name),
            has_leader=True,
        )
        for name in ("unseen_trigger", "numeric_trigger")
    ),
)
