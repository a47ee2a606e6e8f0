"""Turns an update's reversal and dominance into a limit on its weight, and a penalty (journal/reversal.md).

Both are ratios to a tolerance. Invariant: over any interval, a trainer's scores sum to at most 1, or the rest lowers
its trust. A round below the tolerances cancels at most one round above them.

An honest bank with a large new pattern exceeds the tolerances like an attacker, but it descends a loss, so it responds
to the model's movement at any weight. Invariant: only responses repay a penalty (journal/repayment.md). The dominance
of a responsive trainer is scaled down with its trust, so no penalty of such a trainer sustains itself.
"""

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import Table, compute_trimmed_mean
from volary.aggregation.evidence import TRIMMED_SHARE
from volary.aggregation.rule8.filter.similarity import Statistics
from volary.aggregation.trust import REJECTED_PENALTY

TOLERATED_DOMINANCE = 1.25
MIN_ALIGNMENT = -0.5
"""An update that resists the model's movement offsets at most this much opposition."""
MAX_COHESION = 2.0
DOMINANCE_SCORE, REVERSAL_SCORE = 0.5, 2.0
"""Per round and per tolerance of excess. A round's score is between -1 and 1."""
MAX_TRANSIENT_PENALTY = 2.5
"""A response penalty falls even at a response of 0. Its excess over this value lasts, as a direction penalty."""
INITIAL_PENALTY_FACTOR = 10.0
"""A trainer sends only about two updates in the first descent, which does not recur."""
RECOVERY_ROUNDS = 50.0
"""From a trust of 0 to 1, at a responsiveness of 1."""
EXPECTED_RESPONSE = 0.3
"""In typical magnitudes. The mean of an honest trainer is 0 to 1, and that of a sign flipper -0.2 to -0.7."""
RESPONSE_ROUNDS = 12.0
MAX_RESPONSIVENESS = 1.5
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


def record_responses(
    rows: NDArray[np.void], relative_responses: Table, is_known: NDArray[np.bool_], norms: Table, votes: Table
) -> Table:
    """Change `rows` in place. Return each trainer's mean response as a ratio to the expected one.

    That is 1 for a trainer that is too slow to be measured. If most trainers respond less, so may every trainer.
    """
    ratios = np.where(is_known, relative_responses / EXPECTED_RESPONSE, 1.0)
    deficits = rows["response_deficit"].astype(np.float64)
    deficits += (1 - ratios - deficits) * np.minimum(norms / RESPONSE_ROUNDS, 1.0)
    rows["response_deficit"] = deficits
    typical_deficit = max(float(compute_trimmed_mean(deficits, votes, TRIMMED_SHARE)), 0.0)
    return np.minimum(1 - deficits + typical_deficit, MAX_RESPONSIVENESS)


def record_scores(
    histories: NDArray[np.void],
    rows: NDArray[np.void],
    reversal_ratios: Table,
    dominance_ratios: Table,
    norms: Table,
    repaid_rounds: Table,
    is_first_descent: bool = False,
) -> Table:
    """Change `histories` and `rows` in place. Return 1 for a trainer without evidence or penalty, and down to 0.

    Scores count by `norms`, or negligible updates could erase the evidence for free. Negative `repaid_rounds` raise
    a penalty, but start none. Excess evidence of the first descent raises the response penalty instead, which an honest
    trainer repays within a few rounds.
    """
    scores = np.maximum(REVERSAL_SCORE * (reversal_ratios - 1), DOMINANCE_SCORE * (dominance_ratios - 1))
    evidence = np.maximum(rows["evidence"] + np.clip(scores, -1.0, 1.0) * norms, 0.0)
    penalties = np.minimum(histories["direction_penalty"].astype(np.float64), REJECTED_PENALTY)
    penalties -= ((penalties > 1) & (rows["evidence"] < 1)) * repaid_rounds / RECOVERY_ROUNDS
    excesses, response_penalties = np.maximum(evidence - 1, 0.0), histories["response_penalty"].astype(np.float64)
    penalties = np.maximum(penalties, 1 + np.maximum(response_penalties - MAX_TRANSIENT_PENALTY, 0.0))
    if is_first_descent:
        raised_penalties = np.minimum(response_penalties + INITIAL_PENALTY_FACTOR * excesses, MAX_TRANSIENT_PENALTY)
        histories["response_penalty"], excesses = np.maximum(response_penalties, raised_penalties), 0 * excesses
    penalties = np.minimum(penalties + excesses, REJECTED_PENALTY)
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
