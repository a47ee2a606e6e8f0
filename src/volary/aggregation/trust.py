"""Turns evidence into weights. Opposition, reversal and drift lower a trainer's trust, which then recovers slowly.

Similarity lowers only the current weight: banks that meet a new fraud pattern together look like colluders until
the model has learned it.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arrivals import Arrivals
from volary.aggregation.evidence import Evidence
from volary.aggregation.kernels import Table

OPPOSED = "opposed"
DRIFTING = "drifting"
COLLUDING = "colluding"

MAX_SCORE = 4.0
SCORE_RATE = 0.25
"""Of the moving averages, per update of typical norm; likewise the next."""
DRIFT_RATE = 0.12
DESCENT_COHERENCE = 0.1
"""From this coherence on, opposition and reversal are averaged twice as fast. They are most reliable in a common
descent, which can end within two rounds."""
MIN_JUDGED_INFLUENCE = 0.25
"""Scores that lower trust count in full from this norm per round, in typical norms."""
MIN_SAMPLE_WEIGHT = 0.1
OPPOSITION_PENALTY = 1.0
DRIFT_PENALTY = 0.35
"""Lower, because the trend lags: the score stays high for some rounds after the weight has fallen."""
RECOVERY_RATE = 0.05
"""Relative rise of trust per round without evidence."""
MAX_RECOVERY_ROUNDS = 10.0
MIN_TRUST = 0.02
MIN_WEIGHT = 0.05
"""A lower weight is a rejection."""
SIMILARITY_TOLERANCE = 1.6
"""One update's similarity is noisier than the moving average, so it counts only above this score."""

BACKLOG_ALLOWANCE = 5.0
"""A trainer that joins late or returns moves the model until its data is learned. That raises its drift threshold
by up to this many times."""
BACKLOG_ACCRUAL_ROUNDS = 15.0
BACKLOG_CLEARING_ROUNDS = 70.0


class Weighting(NamedTuple):
    weights: Table
    rejection_reasons: dict[int, str]


def compute_prior_weights(histories: NDArray[np.void]) -> Table:
    """Return the weights that the earlier buffers imply. None is 0."""
    weights: Table = histories["trust"] * _discount_similarity(histories["similarity"].astype(np.float64))
    return weights


def record_evidence(
    histories: NDArray[np.void], scores: Evidence, arrivals: Arrivals, relative_norms: Table, coherence: float
) -> Evidence:
    """Add `scores` to `histories` in place, and return them as they counted: less for a small update."""
    influences = arrivals.compute_influences(relative_norms)
    judged_shares = np.minimum(influences / MIN_JUDGED_INFLUENCE, 1.0)
    backlogs = np.minimum(histories["backlog"] + arrivals.missed_rounds / BACKLOG_ACCRUAL_ROUNDS, 1.0)
    evidence = Evidence(
        scores.opposition * judged_shares,
        scores.reversal * judged_shares,
        scores.drift * judged_shares / (1 + BACKLOG_ALLOWANCE * backlogs),
        scores.similarity * influences,
    )
    sample_weights = np.maximum(judged_shares, MIN_SAMPLE_WEIGHT) * np.sqrt(
        np.maximum(relative_norms / arrivals.masses, 1.0)
    )
    descent_rates = SCORE_RATE * (1 + judged_shares * min(max(coherence / DESCENT_COHERENCE, 0.0), 1.0))
    _update_trusts(histories, evidence, arrivals.intervals, sample_weights, descent_rates)
    histories["backlog"] = np.maximum(backlogs - relative_norms / BACKLOG_CLEARING_ROUNDS, 0.0)
    return evidence


def _update_trusts(
    histories: NDArray[np.void], evidence: Evidence, intervals: Table, sample_weights: Table, descent_rates: Table
) -> None:
    """`sample_weights` follow the norm, so negligible updates cannot dilute the evidence against large ones."""
    base_rates = Evidence(descent_rates, descent_rates, np.array(DRIFT_RATE), np.array(SCORE_RATE))
    for name, scores, base_rate in zip(Evidence._fields, evidence, base_rates, strict=True):
        rates = np.minimum(sample_weights * base_rate, 1.0)
        histories[name] += rates * (np.clip(scores, -MAX_SCORE, MAX_SCORE) - histories[name])
    oppositions = np.maximum(histories["opposition"], histories["reversal"]).astype(np.float64)
    drift_penalties = DRIFT_PENALTY * (histories["drift"].astype(np.float64) - 1)
    penalties = np.maximum(np.maximum(OPPOSITION_PENALTY * (oppositions - 1), drift_penalties), 0.0)
    recovery_factors = 1 + RECOVERY_RATE * np.minimum(intervals, MAX_RECOVERY_ROUNDS)
    factors = np.where(penalties > 0, 1 / (1 + sample_weights * penalties), recovery_factors)
    histories["trust"] = np.clip(histories["trust"] * factors, MIN_TRUST, 1.0)
    np.copyto(histories["is_drifting"], penalties == drift_penalties, where=penalties > 0)


def compute_weights(
    histories: NDArray[np.void], similarities: Table, copy_factors: Table, byzantine_count: int
) -> Weighting:
    """At most `byzantine_count` updates are rejected, so every version merges a majority of its buffer."""
    trusts = histories["trust"].astype(np.float64)
    similarity_factors = _discount_similarity(np.maximum(histories["similarity"], similarities / SIMILARITY_TOLERANCE))
    similarity_factors *= copy_factors
    raw_weights = trusts * similarity_factors
    weights = np.maximum(raw_weights, MIN_WEIGHT)
    reasons = {}
    for index in np.argsort(raw_weights, kind="stable")[:byzantine_count].tolist():
        if raw_weights[index] < MIN_WEIGHT:
            weights[index] = 0
            trust_reason = DRIFTING if histories["is_drifting"][index] else OPPOSED
            reasons[index] = COLLUDING if similarity_factors[index] < trusts[index] else trust_reason
    return Weighting(weights, reasons)


def _discount_similarity(scores: Table) -> Table:
    excesses = np.maximum(scores, 1.0)
    factors: Table = 1 / (excesses * excesses * excesses)
    return factors
