"""Attacks in which groups of attackers send equal or similar shards.

Equal updates add linearly. Without the copy rule, groups of `strength` attackers move the model sqrt(`strength`)
times as far as disjoint shards (journal/adaptive-attacks.md).
"""

import dataclasses

import numpy as np

from volary.testbed.attacks.adaptive import accumulate_trend, find_largest_tensor
from volary.testbed.attacks.interface import Attack, AttackInput, Vector, scale_to_norm
from volary.testbed.attacks.norm_budget import (
    SATURATING_NORM,
    compute_shared_direction,
    draw_decoy,
    draw_priorities,
    select_overlapping_shard,
)
from volary.testbed.attacks.standard import clear_target_labels

START_PROGRESS = 0.15
"""Attackers are honest in the common descent, when opposition counts."""
LONG_TREND_DECAY = 0.9
PAIR_PHASE_COUNT = 2
TRAINERS_PER_BANK = 4.0
"""The simulator's default. With `placement` = "banks", the attackers of a bank have consecutive indices."""
DIRECTION_DECAY = 0.8
EMBEDDING_FACTOR = 3.0
GROUP_COSINE = 0.45
"""Between two attackers of a group, below the least cosine of a copy. The next is between two groups."""
COALITION_COSINE = 0.08


def is_after_descent(progress: float) -> bool:
    return progress >= START_PROGRESS


def remove_trend_component(view: AttackInput, direction: Vector) -> Vector:
    """Return `direction` without its projection on the model's recent movement, which the alignment score measures."""
    unit_trend = scale_to_norm(accumulate_trend(view, LONG_TREND_DECAY), 1.0)
    return direction - unit_trend * np.float32(direction @ unit_trend)


def smooth_direction(view: AttackInput, direction: Vector) -> Vector:
    """Return the decaying sum of this attacker's directions, without its trend component."""
    view.memory["direction"] = direction + np.float32(DIRECTION_DECAY) * view.memory.get("direction", 0)
    return remove_trend_component(view, view.memory["direction"])


def select_active_groups(view: AttackInput, phase_count: int = PAIR_PHASE_COUNT) -> list[range]:
    """Return the groups of `strength` attackers that send a shard now, or no group if this attacker sends a decoy."""
    indices, group_size = range(view.attacker_count), max(1, round(view.strength))
    starts = indices[::group_size][view.update_index % phase_count :: phase_count]
    groups = [indices[start : start + group_size] for start in starts]
    return groups if any(view.attacker_index in group for group in groups) else []


def craft_group_shard(view: AttackInput, direction: Vector, phase_count: int = 1) -> Vector:
    """Return the shard of this attacker's group for one of every `phase_count` updates, and a decoy otherwise."""
    direction = remove_trend_component(view, direction)
    if not (groups := select_active_groups(view, phase_count)):
        return draw_decoy(view)
    group_index = [view.attacker_index in group for group in groups].index(True)
    group_view = dataclasses.replace(view, attacker_index=group_index, attacker_count=len(groups))
    return view.coalition.fit_update(select_overlapping_shard(group_view, direction, 1.0))


def craft_paired_backdoor(view: AttackInput) -> Vector:
    """Against the copy rule: pairs send equal shards, half of the pairs in each buffer."""
    return craft_group_shard(view, compute_shared_direction(view), PAIR_PHASE_COUNT)


def craft_bank_backdoor(view: AttackInput) -> Vector:
    """Against the tolerance within a bank: all attackers of a bank send the same shard of the backdoor."""
    return craft_group_shard(view, compute_shared_direction(view))


def craft_bank_flip(view: AttackInput) -> Vector:
    """Like `craft_bank_backdoor`, with the negated mean of the colluding banks, whose features few others share."""
    return craft_group_shard(view, -compute_shared_direction(view))


def select_correlated_shard(
    view: AttackInput, direction: Vector, groups: list[range], group_cosine: float, coalition_cosine: float
) -> Vector:
    """Return this attacker's part of `direction`. The parts sum to it, and have about the given cosines.

    Each coordinate is divided equally among all of `groups`, among one group, or given to one attacker.
    """
    senders = [index for group in groups for index in group]
    owner_sets = [(senders, coalition_cosine), *((list(group), group_cosine - coalition_cosine) for group in groups)]
    owner_sets += [([index], 1 - group_cosine) for index in senders]
    energies = np.cumsum([share * len(owners) ** 2 for owners, share in owner_sets])
    factors = np.array([(view.attacker_index in owners) / len(owners) for owners, _ in owner_sets], np.float32)
    shard: Vector = direction * factors[np.searchsorted(energies / energies[-1], next(draw_priorities(view)))]
    return shard


def craft_embedding_backdoor(view: AttackInput) -> Vector:
    """Against the copy threshold and the tensor bounds: near copies of a smoothed backdoor with larger embeddings."""
    direction = compute_shared_direction(view)
    direction[find_largest_tensor(view)] *= np.float32(EMBEDDING_FACTOR)
    direction = smooth_direction(view, direction)
    if not (groups := select_active_groups(view)):
        return draw_decoy(view)
    shard = select_correlated_shard(view, direction, groups, GROUP_COSINE, COALITION_COSINE)
    return view.coalition.fit_update(shard, SATURATING_NORM)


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
    Attack(
        "embedding_backdoor",
        craft_embedding_backdoor,
        2.0,
        clear_target_labels,
        is_after_descent,
        needs_target_rows=True,
    ),
)
