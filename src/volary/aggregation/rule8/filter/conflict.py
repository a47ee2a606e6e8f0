"""The conflict penalty: other banks' updates validate each update (journal/conflict-penalty.md).

A model that attackers have moved away from the honest minimum stays there only while the honest updates oppose theirs.
The more an update resembles a minority, the less opposition is tolerated. A lone bank with unusual data has no
cohesion, and banks that meet a new fraud pattern together are not opposed.

Invariant: a trainer keeps its weight only while its mean opposition is below the tolerance for its cohesion.
"""

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.kernels import Table
from volary.aggregation.rule8.filter.similarity import Statistics
from volary.aggregation.trust import SUSPENSION_ROUNDS

MAX_TOLERATED_OPPOSITION = 1.3
"""The tolerance also falls by this much per unit of cohesion, and is 0 at the next."""
ZERO_TOLERANCE_COHESION = 1.4
MIN_TOLERANCE_SHARE = -0.2
"""The members of a cohesive minority displace other voters, which lowers their opposition by more than this."""
MAX_SCORE = 1.0
"""A penalty of 1 is free, so no single buffer lowers the trust of a trainer without a penalty."""
SUSPENDED_PENALTY = 1.8
PENALTY_AFTER_SUSPENSION = 1.0
FIRST_SUSPENSION_ROUNDS = 4.0
PROBATION_ROUNDS = 10.0
"""A suspension that begins within these after another lasts SUSPENSION_ROUNDS."""
EXTENSION_ROUNDS = 0.9
"""Per round in which a suspended trainer's cohesion is above 1. At most SUSPENSION_ROUNDS remain."""


def record_conflicts(histories: NDArray[np.void], statistics: Statistics, norms: Table, elapsed_rounds: float) -> None:
    """Change `histories` in place. Scores count by `norms`, or negligible updates could erase a penalty for free.

    An update that is not merged provokes no opposition, so a suspension ends by time and not by scores.
    """
    tolerance_shares = np.clip(ZERO_TOLERANCE_COHESION - statistics.cohesions, MIN_TOLERANCE_SHARE, 1.0)
    excesses = statistics.oppositions - MAX_TOLERATED_OPPOSITION * tolerance_shares
    scores = np.clip(np.clip(excesses, -2 * MAX_SCORE, 2 * MAX_SCORE) * norms, -MAX_SCORE, MAX_SCORE)

    ends = histories["suspension_end"].astype(np.float64)
    is_suspended, is_on_probation = ends > elapsed_rounds, (ends > 0) & (ends + PROBATION_ROUNDS > elapsed_rounds)
    extensions = EXTENSION_ROUNDS * norms * (is_suspended & (statistics.cohesions > 1))
    extended_ends = np.minimum(ends + extensions, elapsed_rounds + SUSPENSION_ROUNDS)
    penalties = np.maximum(histories["direction_penalty"] + scores * ~is_suspended, 0.0)
    is_starting = penalties >= SUSPENDED_PENALTY
    durations = np.where(is_on_probation, SUSPENSION_ROUNDS, FIRST_SUSPENSION_ROUNDS)
    histories["suspension_end"] = np.where(is_starting, elapsed_rounds + durations, extended_ends)
    histories["direction_penalty"] = np.where(is_starting, PENALTY_AFTER_SUSPENSION, penalties)
