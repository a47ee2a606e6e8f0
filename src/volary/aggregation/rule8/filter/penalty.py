"""Turns an update's reversal and dominance into a limit on its weight, and a penalty (journal/reversal.md).

Both are ratios to a tolerance. Invariant: over any interval, a trainer's scores sum to at most 1, or the rest lowers
its trust, which takes RECOVERY_ROUNDS to return. A round below the tolerances cancels at most one round above them,
and never shortens the recovery.

No penalty sustains itself, whatever the trainer keeps asking for: an honest bank with a large new pattern looks like an
attacker. Opposition and dominance are scaled down with the trust, and every baseline follows a steady reversal.
"""

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import Table
from volary.aggregation.rule8.filter.similarity import Statistics
from volary.aggregation.trust import REJECTED_PENALTY

TOLERATED_DOMINANCE = 1.25
MIN_ALIGNMENT = -0.5
"""An update that resists the model's movement offsets at most this much opposition."""
MAX_COHESION = 2.0
DOMINANCE_SCORE, REVERSAL_SCORE = 0.5, 2.0
"""Per round and per tolerance of excess. A round's score is between -1 and 1."""
RECOVERY_ROUNDS = 50.0
MAX_UNLIMITED_DOMINANCE = 1.8
"""In tolerances. The dominance of one update is noisy."""


def compute_group_factors(statistics: Statistics) -> Table:
    """Multiply an opposition or a reversal. Banks that share a new pattern are cohesive too, but have neither."""
    return np.asarray(np.square(np.clip(statistics.cohesions, 1.0, MAX_COHESION)))


def compute_dominance_ratios(alignments: Table, statistics: Statistics, record_weights: Table, boosts: Table) -> Table:
    """Return how far the model follows each trainer, plus how far other banks resist it.

    A boosted update is stale and has little noise, so an honest one is more aligned and far more opposed than others.
    """
    fast_shares = 1 / (boosts * boosts)
    oppositions = fast_shares * statistics.oppositions * compute_group_factors(statistics)
    factors = (1 + fast_shares * (np.sqrt(record_weights) - 1)) / (boosts * TOLERATED_DOMINANCE)
    return np.asarray((np.maximum(alignments, MIN_ALIGNMENT) + oppositions) * factors)


def record_scores(
    histories: NDArray[np.void],
    rows: NDArray[np.void],
    reversal_ratios: Table,
    dominance_ratios: Table,
    norms: Table,
    intervals: Table,
) -> Table:
    """Change `histories` and `rows` in place. Return 1 for a trainer without evidence or penalty, and down to 0.

    Scores count by `norms`, or negligible updates could erase the evidence for free.
    """
    scores = np.maximum(REVERSAL_SCORE * (reversal_ratios - 1), DOMINANCE_SCORE * (dominance_ratios - 1))
    evidence = np.maximum(rows["evidence"] + np.clip(scores, -1.0, 1.0) * norms, 0.0)
    penalties = np.minimum(histories["direction_penalty"], REJECTED_PENALTY) - intervals / RECOVERY_ROUNDS
    penalties = np.minimum(np.maximum(penalties, 1.0) + np.maximum(evidence - 1, 0.0), REJECTED_PENALTY)
    evidence = np.minimum(evidence, 1.0)
    rows["evidence"], histories["direction_penalty"] = evidence, penalties
    return np.asarray((1 - evidence) * (REJECTED_PENALTY - penalties))


def compute_limits(reversal_ratios: Table, dominance_ratios: Table) -> Table:
    """These apply from the first update on, before any penalty does."""
    squared_reversals = np.square(np.maximum(reversal_ratios, 0.0))
    return limit_excess(np.maximum(squared_reversals, dominance_ratios / MAX_UNLIMITED_DOMINANCE))


def limit_excess(ratios: Table) -> Table:
    """The weight falls with the square of a ratio above 1, so exceeding a tolerance gains nothing."""
    return np.asarray(1 / np.square(np.maximum(ratios, 1.0)))
