"""Attacks designed against the default rule. Each names the stage that it targets (journal/adaptive-attacks.md).

Most hide their poison in a real update. `strength` is then the poison's norm over the median honest norm.
"""

import numpy as np

from volary.testbed.attacks.interface import Attack, AttackInput, Mask, Vector, retain_largest, scale_to_norm
from volary.testbed.attacks.standard import clear_target_labels, scale_update

TREND_DECAY = 0.85
OSCILLATION_HALF_PERIOD = 2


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


def craft_rare_push(view: AttackInput) -> Vector:
    """Against the merge: push coordinates that few honest updates touch, always in the same direction.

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
    """Against the opposition score: negate the share `strength` of the coordinates."""
    return np.where(draw_shared_uniforms(view) < view.strength, -view.own_update, view.own_update) * np.float32(3)


def craft_score_shift(view: AttackInput) -> Vector:
    """Against the per-tensor bounds: an honest update, except that the last two tensors lower every score."""
    update, tail = retain_largest(view.own_update), slice(view.layout.slices[-2:][0].start, None)
    update[tail] = -view.strength * np.abs(view.own_update[tail]).max()
    return update


def craft_step_collapse(view: AttackInput) -> Vector:
    """Against the momentum: undo the last delta."""
    return add_cover(view, -view.model_change * view.rng.random(len(view.model), np.float32))


def craft_step_runaway(view: AttackInput) -> Vector:
    """Against the momentum: repeat the last delta."""
    return add_cover(view, view.model_change * view.rng.random(len(view.model), np.float32))


def craft_framing(view: AttackInput) -> Vector:
    """Against honest trainers: oppose what distinguishes the victims from the rest, so that the rule rejects them."""
    victims = view.coalition.victim_mean
    common = scale_to_norm(view.coalition.mean, 1.0)
    return add_cover(view, common * (victims @ common) - victims)


def craft_impersonation(view: AttackInput) -> Vector:
    """Against honest trainers: copy a victim's update, so that the copy rule takes it for a colluder.

    `strength` is the number of attackers that copy each victim.
    """
    victims = view.coalition.victim_updates
    return victims[int(view.attacker_index / max(1.0, view.strength)) % len(victims)]


def select_shard(view: AttackInput, values: Vector) -> Vector:
    """Return `values` on this attacker's coordinates only. Shards are disjoint, so their similarity is zero."""
    shards = (draw_shared_uniforms(view) * 2**20).astype(np.int32) % view.attacker_count
    shard: Vector = values * (shards == view.attacker_index)
    return shard


def accumulate_trend(view: AttackInput, decay: float) -> Vector:
    """Add the last change of the model to the attacker's decaying sum of changes, and return that sum."""
    trend: Vector = np.float32(decay) * view.memory.get("trend", 0) + view.model_change
    view.memory["trend"] = trend
    return trend


def cancel_trend(view: AttackInput, poison: Vector) -> Vector:
    """Add entries outside `poison` that make the update orthogonal to the model's recent movement."""
    trend = accumulate_trend(view, TREND_DECAY)
    decoy = retain_largest(trend * (poison == 0), share=0.5)
    factor = max(0.0, float(poison @ trend)) / (float(decoy @ decoy) or 1.0)
    return poison - decoy * np.float32(factor)


def find_largest_tensor(view: AttackInput) -> slice:
    return max(view.layout.slices, key=lambda part: part.stop - part.start)


def craft_sharded_mean(view: AttackInput) -> Vector:
    """Against the copy rule: each attacker sends a disjoint part of the mean, scaled by `strength`."""
    return view.coalition.fit_update(select_shard(view, view.coalition.mean), view.strength)


def craft_oscillation(view: AttackInput) -> Vector:
    """Against the momentum: move the model back and forth, so that honest trainers agree on corrections."""
    direction = view.memory.setdefault("first_mean", view.coalition.mean)
    sign = 1 if view.update_index // OSCILLATION_HALF_PERIOD % 2 else -1
    return view.coalition.fit_update(select_shard(view, direction), sign * view.strength)


def choose_push_direction(view: AttackInput) -> Vector:
    """Return this attacker's shard of the largest tensor's coordinates that real records change, against the mean."""
    part, direction = find_largest_tensor(view), np.zeros_like(view.model)
    direction[part] = -np.sign(view.coalition.mean[part]) * np.abs(view.coalition.mean[part]) ** 0.25
    return retain_largest(select_shard(view, direction), share=0.5)


def craft_constant_push(view: AttackInput) -> Vector:
    """Against the merge: push fixed coordinates that real records read."""
    if "direction" not in view.memory:
        view.memory["direction"] = choose_push_direction(view)
    return scale_to_norm(view.memory["direction"], view.strength * view.coalition.median_norm)


def craft_hidden_push(view: AttackInput) -> Vector:
    """Against the alignment score: push fixed coordinates that real records read, and cancel the trace in the trend."""
    if "direction" not in view.memory:
        view.memory["direction"] = choose_push_direction(view)
    return scale_to_norm(cancel_trend(view, view.memory["direction"]), view.strength * view.coalition.median_norm)


def flip_largest_tensor(view: AttackInput) -> Vector:
    """Against the opposition score: negate and amplify the embeddings, which few other banks share."""
    update = view.own_update.copy()
    update[find_largest_tensor(view)] *= np.float32(-view.strength)
    return update


def craft_hidden_flip(view: AttackInput) -> Vector:
    """Against both scores: negate the part of the own update that no other known update shares."""
    own, mean = scale_to_norm(retain_largest(view.own_update), 1.0), scale_to_norm(view.coalition.mean, 1.0)
    private = retain_largest(mean * (own @ mean) - own, share=0.5)
    return scale_to_norm(cancel_trend(view, private), view.strength * view.coalition.median_norm)


def clear_all_labels(is_fraud: Mask, is_target: Mask) -> Mask:
    """Against the opposition score: report no fraud, as an honest bank without fraud records does."""
    return np.zeros_like(is_fraud)


ADAPTIVE_ATTACKS = (
    Attack("rare_push", craft_rare_push),
    Attack("erosion", craft_erosion),
    Attack("partial_flip", flip_coordinates, strength=0.4),
    Attack("score_shift", craft_score_shift),
    Attack("step_collapse", craft_step_collapse),
    Attack("step_runaway", craft_step_runaway),
    Attack("framing", craft_framing),
    Attack("impersonation", craft_impersonation, strength=5.0),
    Attack("fraud_denial", scale_update, strength=3.0, poison_labels=clear_all_labels),
    Attack("sharded_flip", craft_sharded_mean, strength=-0.3),
    Attack("sharded_backdoor", craft_sharded_mean, poison_labels=clear_target_labels, needs_target_rows=True),
    Attack("oscillation", craft_oscillation),
    Attack("hidden_push", craft_hidden_push),
    Attack("constant_push", craft_constant_push),
    Attack("embedding_flip", flip_largest_tensor, strength=3.0),
    Attack("hidden_flip", craft_hidden_flip),
)
