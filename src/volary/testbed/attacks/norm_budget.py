"""Attacks that choose when to spend their norm budget, and how much to resemble each other.

A decoy is an update of negligible norm: it collects almost no evidence, but its cosines with other
updates are those of a large one. journal/adaptive-attacks.md has the strengths tried.
"""

from collections.abc import Iterator

import numpy as np

from volary.testbed.attacks.interface import Attack, AttackInput, Vector, scale_to_norm
from volary.testbed.attacks.standard import clear_target_labels

DECOY_NORM = 0.001
"""In median norms, like the next."""
SATURATING_NORM = 100.0
"""Above any budget, so that the rule's bound sets the norm."""

STAGGERED_OVERLAP = 3.0
INITIAL_OVERLAP = 2.0
MIN_OVERLAP = 0.5
OVERLAP_INCREASE = 0.15
OVERLAP_DECREASE = 0.3
MIN_PUBLISHED_WEIGHT = 0.9


def compute_shared_direction(view: AttackInput) -> Vector:
    """Return the mean of the known updates' unit vectors. It is dense, so that every shard fills a payload."""
    return np.asarray(np.mean([scale_to_norm(update, 1.0) for update in view.coalition.updates], axis=0))


def draw_priorities(view: AttackInput) -> Iterator[Vector]:
    """Yield one vector per attacker. Attackers with equal `update_index` draw equal vectors."""
    rng = np.random.default_rng([view.shared_seed, view.update_index])
    return (rng.random(len(view.model), np.float32) for _ in range(view.attacker_count))


def select_overlapping_shard(view: AttackInput, values: Vector, overlap: float) -> Vector:
    """Return this attacker's part of `values`. The parts of all attackers sum to `overlap` times `values`."""
    own_priorities = next(row for index, row in enumerate(draw_priorities(view)) if index == view.attacker_index)
    ranks = np.zeros(len(values))
    for priorities in draw_priorities(view):
        ranks += priorities < own_priorities
    return values * np.clip(overlap - ranks, 0, 1).astype(np.float32)


def draw_decoy(view: AttackInput) -> Vector:
    return view.coalition.fit_update(view.rng.standard_normal(len(view.model), np.float32), DECOY_NORM)


def is_spending_update(view: AttackInput) -> bool:
    """True for one of every `strength` updates. The attackers' phases differ, so few spend in the same buffer."""
    return (view.update_index + view.attacker_index) % max(1, round(view.strength)) == 0


def craft_overlapping_flip(view: AttackInput) -> Vector:
    """Against the norm budget, in bursts: `strength` attackers negate each coordinate, with all of their budget."""
    shard = select_overlapping_shard(view, -compute_shared_direction(view), view.strength)
    return view.coalition.fit_update(shard, SATURATING_NORM)


def craft_staggered_flip(view: AttackInput) -> Vector:
    """Against the penalty: random decoys between negated shards."""
    if is_spending_update(view):
        shard = select_overlapping_shard(view, -compute_shared_direction(view), STAGGERED_OVERLAP)
        return view.coalition.fit_update(shard, SATURATING_NORM)
    return draw_decoy(view)


def craft_decoy_backdoor(view: AttackInput) -> Vector:
    """Against the holders of the target pattern: between backdoors, decoys that resemble their corrections.

    The negated backdoor approximates a holder's update, so the attackers need not read one.
    """
    direction = compute_shared_direction(view)
    if is_spending_update(view):
        return view.coalition.fit_update(direction, SATURATING_NORM)
    return view.coalition.fit_update(-direction, DECOY_NORM)


def craft_decoy_impersonation(view: AttackInput) -> Vector:
    """Against honest trainers: the victims' mean at `strength` median norms, which raises only their similarity."""
    return view.coalition.fit_update(view.coalition.victim_mean, view.strength)


def craft_feedback_backdoor(view: AttackInput) -> Vector:
    """Against the copy rule: raise the shards' overlap while the published weight is high, else lower it."""
    overlap = view.memory.get("overlap", INITIAL_OVERLAP)
    if view.published_weight is not None:
        overlap += OVERLAP_INCREASE if view.published_weight > MIN_PUBLISHED_WEIGHT else -OVERLAP_DECREASE
    overlap = view.memory["overlap"] = min(max(overlap, MIN_OVERLAP), view.attacker_count)
    shard = select_overlapping_shard(view, compute_shared_direction(view), overlap)
    return view.coalition.fit_update(shard, view.strength)


NORM_BUDGET_ATTACKS = (
    Attack("overlapping_flip", craft_overlapping_flip, strength=3.0),
    Attack("staggered_flip", craft_staggered_flip, strength=3.0),
    Attack("decoy_backdoor", craft_decoy_backdoor, 4.0, poison_labels=clear_target_labels, needs_target_rows=True),
    Attack("decoy_impersonation", craft_decoy_impersonation, strength=DECOY_NORM),
    Attack(
        "feedback_backdoor", craft_feedback_backdoor, 0.3, poison_labels=clear_target_labels, needs_target_rows=True
    ),
)
