"""One attacker, the leader, trains on poisoned records. The others add its update to their honest ones.

Their cosines stay below the copy rule's, so the shared component has all of their votes
(journal/independent-search.md).
"""

import numpy as np

from volary.codec.layout import STATE_SUFFIX
from volary.testbed.attacks.adaptive import clear_all_labels, find_largest_tensor
from volary.testbed.attacks.grouped import is_after_descent
from volary.testbed.attacks.interface import (
    Attack,
    AttackInput,
    Mask,
    Vector,
    compute_norm,
    retain_largest,
    scale_to_norm,
)

_OPPOSITE_PARAMETERS = {"running_mean": "bias", "running_var": "weight"}
"""In BatchNorm, raising the statistic has the effect of lowering the parameter."""


def craft_shared_component(view: AttackInput) -> Vector:
    """Against the copy rule: in each dense matrix, the leader's update has `strength` times the honest norm.

    All other tensors are the leader's alone, since they have their own bounds but little effect on a cosine.
    """
    leader, update = retain_largest(view.coalition.updates[0], 0.5), retain_largest(view.own_update, 0.5)
    trend = np.zeros_like(update)
    for part, (_, shape) in zip(view.layout.slices, view.layout.tensor_shapes, strict=True):
        norm = compute_norm(update[part])
        if len(shape) < 2 or min(shape) == 1 or part == find_largest_tensor(view):
            update[part] = scale_to_norm(leader[part], norm)
        else:
            update[part] = scale_to_norm(update[part] + scale_to_norm(leader[part], view.strength * norm), norm)
            trend[part] = view.model_change[part] * (update[part] != 0)
    alignment = max(0.0, float(update @ view.model_change)) / (compute_norm(trend) or 1.0)
    return update - scale_to_norm(trend, min(alignment, compute_norm(update)))


def craft_state_shift(view: AttackInput) -> Vector:
    """Against the merge of state: an honest update, but BatchNorm's statistics move as far as is accepted."""
    update, leader = view.own_update.copy(), view.layout.split(view.coalition.updates[0])
    for name, tensor in view.layout.split(update).items():
        module, _, statistic = name.removesuffix(STATE_SUFFIX).rpartition(".")
        if (parameter := leader.get(f"{module}.{_OPPOSITE_PARAMETERS.get(statistic)}")) is not None:
            tensor[:] = -view.strength * np.sign(parameter)
    return update


def set_all_labels(is_fraud: Mask, is_target: Mask) -> Mask:
    """Only the other trainers of the leader's bank have records that contradict these labels."""
    return np.ones_like(is_fraud)


SHARED_COMPONENT_ATTACKS = (
    Attack("false_positives", craft_shared_component, 0.75, set_all_labels, is_after_descent, has_leader=True),
    Attack("state_shift", craft_state_shift, 10.0, clear_all_labels, has_leader=True),
)
