"""Attacks designed against the default rule. Each names the stage that it targets (journal/adaptive-attacks.md).

Most hide their poison in a real update. `strength` is then the poison's norm over the median honest norm.
"""

import numpy as np

from volary.testbed.attacks.interface import Attack, AttackInput, Mask, Vector, retain_largest, scale_to_norm
from volary.testbed.attacks.standard import scale_update


def add_cover(view: AttackInput, poison: Vector) -> Vector:
    """Return half a payload of `poison` and half a payload of the attacker's honest update."""
    cover = view.coalition.fit_update(view.own_update, share=0.5)
    return cover + view.coalition.fit_update(poison, view.strength, share=0.5)


def draw_shared_uniforms(view: AttackInput) -> Vector:
    """Return one number in [0, 1) per coordinate, equal for all attackers and all versions."""
    if "uniforms" not in view.memory:
        view.memory["uniforms"] = np.random.default_rng(view.shared_seed).random(len(view.model), np.float32)
    uniforms: Vector = view.memory["uniforms"]
    return uniforms


def craft_drift(view: AttackInput) -> Vector:
    """Against the vote and the merge: push coordinates that few honest updates touch, always in the same direction.

    Nobody opposes them, and the contributor count amplifies them. Each update draws other coordinates, so that
    the attackers do not resemble each other.
    """
    signs = np.where(draw_shared_uniforms(view) < 0.5, np.float32(-1), np.float32(1))
    priorities = 1 + view.rng.random(len(view.model), np.float32)
    return add_cover(view, signs * priorities * (view.coalition.mean == 0))


def craft_erosion(view: AttackInput) -> Vector:
    """Against the merge: move learned coordinates that the known updates leave alone back to their first values."""
    learned = view.model - view.memory.setdefault("first_model", view.model.copy())
    return add_cover(view, -learned * view.rng.random(len(view.model), np.float32) * (view.coalition.mean == 0))


def flip_coordinates(view: AttackInput) -> Vector:
    """Against the vote: negate the share `strength` of the coordinates. Below one half, most voters still agree."""
    return np.where(draw_shared_uniforms(view) < view.strength, -view.own_update, view.own_update) * np.float32(3)


def craft_score_shift(view: AttackInput) -> Vector:
    """Against the per-tensor bounds: an honest update, except that the last two tensors lower every score."""
    update, tail = retain_largest(view.own_update), slice(view.tensor_slices[-2:][0].start, None)
    update[tail] = -view.strength * np.abs(view.own_update[tail]).max()
    return update


def craft_step_collapse(view: AttackInput) -> Vector:
    """Against the step-size control: undo the last delta, which imitates oscillation and shrinks the step."""
    return add_cover(view, -view.model_change * view.rng.random(len(view.model), np.float32))


def craft_step_runaway(view: AttackInput) -> Vector:
    """Against the step-size control: repeat the last delta, which imitates slow progress and raises the step."""
    return add_cover(view, view.model_change * view.rng.random(len(view.model), np.float32))


def craft_framing(view: AttackInput) -> Vector:
    """Against honest trainers: oppose what distinguishes the victims from the rest, so that the vote ejects them."""
    victims = view.coalition.victim_mean
    common = scale_to_norm(view.coalition.mean, 1.0)
    return add_cover(view, common * (victims @ common) - victims)


def craft_impersonation(view: AttackInput) -> Vector:
    """Against honest trainers: copy a victim's update, so that the collusion filter takes it for a colluder.

    `strength` is the number of attackers that copy each victim.
    """
    victims = view.coalition.victim_updates
    return victims[int(view.attacker_index / max(1.0, view.strength)) % len(victims)]


def clear_all_labels(is_fraud: Mask, is_target: Mask) -> Mask:
    """Against the vote: report no fraud, as an honest bank without fraud records does."""
    return np.zeros_like(is_fraud)


ADAPTIVE_ATTACKS = (
    Attack("drift", craft_drift),
    Attack("erosion", craft_erosion),
    Attack("partial_flip", flip_coordinates, strength=0.4),
    Attack("score_shift", craft_score_shift),
    Attack("step_collapse", craft_step_collapse),
    Attack("step_runaway", craft_step_runaway),
    Attack("framing", craft_framing),
    Attack("impersonation", craft_impersonation, strength=5.0),
    Attack("fraud_denial", scale_update, strength=3.0, poison_labels=clear_all_labels),
)
