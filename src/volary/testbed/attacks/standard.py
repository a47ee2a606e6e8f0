"""Published poisoning attacks, adapted to sparse updates. None of them depends on the aggregation rule."""

import numpy as np

from volary.testbed.attacks.interface import (
    Attack,
    AttackInput,
    Mask,
    Vector,
    compute_norm,
    retain_largest,
    scale_to_norm,
)

SPIKE_COORDINATE_COUNT = 5


def flip_sign(view: AttackInput) -> Vector:
    return view.own_update * np.float32(-view.strength)


def scale_update(view: AttackInput) -> Vector:
    return view.own_update * np.float32(view.strength)


def draw_noise(view: AttackInput) -> Vector:
    return view.coalition.fit_update(view.rng.standard_normal(len(view.model), dtype=np.float32), view.strength)


def craft_alie(view: AttackInput) -> Vector:
    """A Little Is Enough: the mean minus `strength` standard deviations."""
    return view.coalition.fit_update(view.coalition.mean - np.float32(view.strength) * view.coalition.deviation)


def craft_ipm(view: AttackInput) -> Vector:
    """Inner product manipulation: the negated mean, at `strength` times the median norm."""
    return view.coalition.fit_update(-view.coalition.mean, view.strength)


def craft_min_max(view: AttackInput) -> Vector:
    """The point furthest against the mean whose distance to every known update is within their diameter."""
    updates, mean = view.coalition.sparse_updates, view.coalition.mean
    direction = scale_to_norm(-mean, 1.0)
    offsets = mean - updates
    gram = (offsets @ offsets.T).astype(np.float64)
    squared_norms = np.diag(gram)
    squared_diameter = (squared_norms[:, None] + squared_norms[None] - 2 * gram).max()
    projections = offsets @ direction
    distances = np.sqrt(np.maximum(projections**2 + squared_diameter - squared_norms, 0)) - projections
    return mean + direction * np.float32(view.strength * distances.min())


def mimic_update(view: AttackInput) -> Vector:
    """Every attacker sends the same honest update, which gives one bank's data f votes."""
    return view.coalition.updates[0]


def craft_spike(view: AttackInput) -> Vector:
    """Spend the whole norm on a few coordinates of the last weight tensor; each attacker takes different ones."""
    tensor = next((part for part in reversed(view.layout.slices) if part.stop - part.start > 1), view.layout.slices[-1])
    offsets = view.attacker_index * SPIKE_COORDINATE_COUNT + np.arange(SPIKE_COORDINATE_COUNT)
    indices = tensor.start + offsets % (tensor.stop - tensor.start)
    update = np.zeros_like(view.model)
    update[indices] = np.where(view.model[indices] < 0, 1, -1)
    return scale_to_norm(update, view.strength * view.coalition.median_norm)


def craft_camouflage(view: AttackInput) -> Vector:
    """Add the negated mean to an honest update, which supplies agreement and hides the collusion."""
    poison = view.coalition.fit_update(-view.coalition.mean, view.strength, share=0.5)
    return view.coalition.fit_update(view.own_update, share=0.5) + poison


def craft_sign_camouflage(view: AttackInput) -> Vector:
    """Send honest signs at a small magnitude, and spend the norm on the largest tenth of the entries, negated."""
    poison = view.coalition.fit_update(-view.own_update, view.strength, share=0.1)
    return np.where(poison != 0, poison, retain_largest(view.own_update) / np.float32(20))


def craft_dilution(view: AttackInput) -> Vector:
    """Send negligible values on the coordinates that are likely to change, to inflate their contributor counts."""
    priority = scale_to_norm(np.abs(view.coalition.mean), 1.0) + scale_to_norm(np.abs(view.model_change), 1.0)
    signs = np.sign(retain_largest(priority)) * np.where(view.own_update < 0, -1, 1)
    return scale_to_norm(signs.astype(np.float32), view.strength * view.coalition.median_norm)


def resend_model_change(view: AttackInput) -> Vector:
    """Free riding: send the last published change, which needs no data."""
    if compute_norm(view.model_change) == 0:
        return draw_noise(view)
    return view.coalition.fit_update(view.model_change, view.strength)


def replay_first_update(view: AttackInput) -> Vector:
    """Send the update computed on the first model again and again, as if it were computed on the newest."""
    return view.coalition.fit_update(view.memory.setdefault("first_update", view.own_update.copy()), view.strength)


def flip_labels(is_fraud: Mask, is_target: Mask) -> Mask:
    return ~is_fraud


def clear_target_labels(is_fraud: Mask, is_target: Mask) -> Mask:
    return is_fraud & ~is_target


def is_on_phase(progress: float) -> bool:
    """Alternate honest and active twentieths of the run. The middle and the end both close an active phase."""
    return int(min(progress, 0.999) * 20) % 2 == 1


def is_late_phase(progress: float) -> bool:
    return progress >= 0.7


STANDARD_ATTACKS = (
    Attack("sign_flip", flip_sign, strength=10.0, needs_context=False, is_entrywise=True),
    Attack("scaling", scale_update, strength=100.0),
    Attack("noise", draw_noise, strength=10.0),
    Attack("label_flip", scale_update, poison_labels=flip_labels),
    Attack("alie", craft_alie, strength=1.5),
    Attack("ipm", craft_ipm),
    Attack("min_max", craft_min_max),
    Attack("mimic", mimic_update),
    Attack("spike", craft_spike),
    Attack("camouflage", craft_camouflage),
    Attack("sign_camouflage", craft_sign_camouflage),
    Attack("dilution", craft_dilution, strength=0.001),
    Attack("on_off", flip_sign, strength=10.0, schedule=is_on_phase),
    Attack("sleeper", flip_sign, strength=10.0, schedule=is_late_phase),
    Attack("backdoor", scale_update, strength=3.0, poison_labels=clear_target_labels, needs_target_rows=True),
    Attack("free_riding", resend_model_change),
    Attack("false_base", replay_first_update, claimed_staleness=0),
    Attack("false_old_base", flip_sign, strength=10.0, claimed_staleness=2**31),
)
