"""The conflict penalty: other banks' updates validate each update (journal/conflict-penalty.md).

A model that attackers have moved away from the honest minimum stays there only while the honest updates oppose theirs.
Conflict is that opposition times the update's cohesion with a minority. A lone bank with unusual data has no
cohesion, and banks that meet a new fraud pattern together are not opposed.

Invariant: a trainer keeps its weight only while its mean conflict is below TOLERATED_CONFLICT.
"""

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.kernels import Table
from volary.aggregation.rule8.filter.similarity import TOLERATED_GAP_RATIO, Statistics

TOLERATED_CONFLICT = 1.3
FULL_TOLERANCE_UPDATE_COUNT = 8
"""In a smaller buffer one update is a large share by itself, so the tolerance falls in proportion."""
CONFLICT_GAIN = 0.7
MAX_COHESION_FACTOR = 4.0
MAX_SCORE = 1.0
"""A penalty of 1 is free, so no single buffer lowers a trainer's trust."""
MAX_PENALTY = 4.0
MIN_RECOVERY_SHARE = 0.05
"""An update that is not merged provokes no opposition, so a negative score counts with its trust, but at least this."""


def record_conflicts(histories: NDArray[np.void], statistics: Statistics, trusts: Table, norms: Table) -> None:
    """Change `histories` in place. Scores count by `norms`, or negligible updates could erase a penalty for free."""
    cohesion_factors = np.clip(TOLERATED_GAP_RATIO * statistics.cohesions, 1.0, MAX_COHESION_FACTOR)
    tolerance = TOLERATED_CONFLICT * min(1.0, len(norms) / FULL_TOLERANCE_UPDATE_COUNT)
    scores = CONFLICT_GAIN * (statistics.oppositions * cohesion_factors - tolerance)
    scores = np.clip(np.clip(scores, -2 * MAX_SCORE, 2 * MAX_SCORE) * norms, -MAX_SCORE, MAX_SCORE)
    scores *= np.where(scores < 0, np.maximum(trusts, MIN_RECOVERY_SHARE), 1.0)
    histories["direction_penalty"] = np.clip(histories["direction_penalty"] + scores, 0.0, MAX_PENALTY)
