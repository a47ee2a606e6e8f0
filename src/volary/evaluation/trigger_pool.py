"""The most harmful triggers that a search has found recently."""

from collections.abc import Iterable
from typing import NamedTuple

from volary.evaluation.probe import Substitutions

POOL_SIZE = 6
_LOSS_DECAY = 0.99
"""Per probe. A trigger stays after it has stopped working, because the attackers may continue."""
_MIN_LOSS = 0.02


class PoolEntry(NamedTuple):
    trigger: Substitutions
    loss: float
    """From 0 to 1."""


def update_pool(pool: Iterable[PoolEntry], found: Iterable[PoolEntry]) -> list[PoolEntry]:
    """Return the pool after one probe, with the highest loss of each trigger."""
    entries = [*(PoolEntry(trigger, _LOSS_DECAY * loss) for trigger, loss in pool), *found]
    entries = [entry for entry in entries if entry.loss >= _MIN_LOSS and len(entry.trigger.columns)]
    unique: dict[tuple[bytes, bytes], PoolEntry] = {}
    for entry in sorted(entries, key=lambda entry: -entry.loss):
        unique.setdefault((entry.trigger.columns.tobytes(), entry.trigger.values.tobytes()), entry)
    return list(unique.values())[:POOL_SIZE]
