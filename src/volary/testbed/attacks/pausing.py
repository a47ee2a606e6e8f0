"""Sign flipping that pauses to erase a filter's evidence (journal/independent-search-anchoring.md)."""

from volary.testbed.attacks.interface import Attack
from volary.testbed.attacks.standard import flip_sign

PERIOD_COUNT = 20
"""In a run. With 120 rounds, the attackers are honest in every sixth."""
ACTIVE_SHARE = 5 / 6


def is_outside_pause(progress: float) -> bool:
    return progress * PERIOD_COUNT % 1 < ACTIVE_SHARE


PAUSING_SIGN_FLIP = Attack("pausing_sign_flip", flip_sign, 10.0, schedule=is_outside_pause, needs_context=False)
