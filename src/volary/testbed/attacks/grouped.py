"""Attacks in which groups of attackers send equal shards, which the similarity score does not count.

The score omits voters of the same bank and discounts the most similar voter. Equal updates add linearly, so groups of
`strength` attackers move the model sqrt(`strength`) times as far as disjoint shards (journal/adaptive-attacks.md).
"""

import dataclasses
import math

import numpy as np

from volary.testbed.attacks.adaptive import accumulate_trend
from volary.testbed.attacks.interface import Attack, AttackInput, Vector, scale_to_norm
from volary.testbed.attacks.norm_credit import DECOY_NORM, compute_shared_direction, select_overlapping_shard
from volary.testbed.attacks.standard import clear_target_labels

START_PROGRESS = 0.15
"""Attackers are honest in the common descent, when opposition and reversal are averaged fastest."""
LONG_TREND_DECAY = 0.9
PAIR_PHASE_COUNT = 2
TRAINERS_PER_BANK = 4.0
"""The simulator's default. With `placement` = "banks", the attackers of a bank have consecutive indices."""


def is_after_descent(progress: float) -> bool:
    return progress >= START_PROGRESS


def remove_trend_component(view: AttackInput, direction: Vector) -> Vector:
    """Return `direction` without its projection on the model's recent movement, which the drift score measures."""
    unit_trend = scale_to_norm(accumulate_trend(view, LONG_TREND_DECAY), 1.0)
    return direction - unit_trend * np.float32(direction @ unit_trend)


def craft_group_shard(view: AttackInput, direction: Vector, phase_count: int = 1) -> Vector:
    """Return the shard of this attacker's group for one of every `phase_count` updates, and a decoy otherwise."""
    direction = remove_trend_component(view, direction)
    group_size = max(1, round(view.strength))
    group_index, group_count = view.attacker_index // group_size, math.ceil(view.attacker_count / group_size)
    active_groups = [index for index in range(group_count) if (view.update_index + index) % phase_count == 0]
    if group_index not in active_groups:
        return view.coalition.fit_update(view.rng.standard_normal(len(view.model), np.float32), DECOY_NORM)
    group_view = dataclasses.replace(
        view, attacker_index=active_groups.index(group_index), attacker_count=len(active_groups)
    )
    return view.coalition.fit_update(select_overlapping_shard(group_view, direction, 1.0))


def craft_paired_backdoor(view: AttackInput) -> Vector:
    """Against the discount of the most similar voter: pairs send equal shards, half of the pairs in each buffer."""
    return craft_group_shard(view, compute_shared_direction(view), PAIR_PHASE_COUNT)


def craft_bank_backdoor(view: AttackInput) -> Vector:
    """Against the omission of same-bank voters: all attackers of a bank send the same shard of the backdoor."""
    return craft_group_shard(view, compute_shared_direction(view))


def craft_bank_flip(view: AttackInput) -> Vector:
    """Like `craft_bank_backdoor`, with the negated mean of the colluding banks, whose features few others share."""
    return craft_group_shard(view, -compute_shared_direction(view))


GROUPED_ATTACKS = (
    Attack(
        "paired_backdoor", craft_paired_backdoor, 2.0, clear_target_labels, is_after_descent, needs_target_rows=True
    ),
    Attack(
        "bank_backdoor",
        craft_bank_backdoor,
        TRAINERS_PER_BANK,
        clear_target_labels,
        is_after_descent,
        needs_target_rows=True,
    ),
    Attack("bank_flip", craft_bank_flip, TRAINERS_PER_BANK, schedule=is_after_descent),
)
