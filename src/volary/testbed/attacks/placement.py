"""Which trainers are attackers, and how often they submit."""

from collections.abc import Sequence
from enum import StrEnum

import numpy as np

from volary.protocol.errors import InputError
from volary.protocol.roster import get_bank


class Placement(StrEnum):
    FASTEST = "fastest"
    """Spread over banks; each attacker has the shortest work period of any trainer."""
    EVERY_BUFFER = "every_buffer"
    """Spread over banks; each attacker submits again as soon as its update is merged."""
    BANKS = "banks"
    """Whole banks collude, and are in every buffer."""
    BURSTS = "bursts"
    """Spread over banks; the attackers pause for a long period, then all enter one buffer."""

    @property
    def is_in_every_buffer(self) -> bool:
        return self in (Placement.EVERY_BUFFER, Placement.BANKS)


def select_attackers(trainer_ids: Sequence[str], attacker_count: int, placement: Placement, seed: int) -> list[str]:
    """Return `attacker_count` of `trainer_ids` (`<bank>/<name>`). A smaller count gives a prefix of a larger one."""
    if not 0 <= attacker_count <= len(trainer_ids):
        raise InputError(f"attacker_count is {attacker_count}, expected 0 to {len(trainer_ids)}")
    trainers_by_bank: dict[str, list[str]] = {}
    for trainer_id in sorted(trainer_ids):
        trainers_by_bank.setdefault(get_bank(trainer_id), []).append(trainer_id)
    bank_ranks = np.random.default_rng(seed).permutation(len(trainers_by_bank)).tolist()
    ranked = [
        ((bank_rank, index) if placement is Placement.BANKS else (index, bank_rank), trainer_id)
        for bank_rank, trainers in zip(bank_ranks, trainers_by_bank.values(), strict=True)
        for index, trainer_id in enumerate(trainers)
    ]
    return [trainer_id for _, trainer_id in sorted(ranked)[:attacker_count]]
