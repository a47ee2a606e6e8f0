"""Scores how far an update behaves unlike a step down a loss (journal/response-test.md).

A score is added to a penalty, at which 1 is free and 2 is a rejection. Scores are bounded, so that no single buffer
can reject a trainer, and are negative for ordinary updates, so that the model's oscillations cancel.
"""

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import compute_trimmed_mean, compute_weighted_quantile, divide_or_zero
from volary.aggregation.kernels import Table
from volary.aggregation.similarity import Comparison

TRIMMED_SHARE = 0.25
"""Of the votes at each end, which omits those of f attackers when f / K is at most this."""
MAX_SCORE = 0.7
MAX_INITIAL_SCORE = 0.85
AVERAGED_ROUNDS = 2.0
"""A buffer of few banks can agree by chance, so its typical values are checked against their moving averages."""
EXPECTED_AGREEMENT_SHARE = 0.25
TOLERATED_ALIGNMENT_FACTOR = 2.0
TOLERATED_ALIGNMENT = 1.25
"""In spreads. Twice this excess is one unit of penalty."""
EXPECTED_RESPONSE_SHARE = 0.8
TOLERATED_RESPONSE = 0.6
"""In typical magnitudes of a response, like the next two."""
MAX_RESPONSE = 2.0
STALE_RESPONSE_ALLOWANCE = 0.9
MAX_STALE_SHARE = 0.75
"""An older update was made before its trainer received the version that merged the previous one."""
UNMEASURED_SCORE = -0.02
"""A trainer still recovers if it is too slow to be measured, or if its buffers have no honest majority."""


def score_opposition(
    comparison: Comparison, votes: Table, record_weights: Table, mean_margin: float, round_share: float
) -> tuple[Table, float]:
    """Positive if the other banks keep agreeing and the update does not. Also return the new `mean_margin`.

    This is evidence only in the initial descent. Later, an honest bank with its own fraud pattern opposes the others
    too. Only the sum under `record_weights` tends to 0: without them, small banks would always agree against large
    ones. The initial descent lasts only a few buffers, so one without agreement lowers no penalty.
    """
    pair_votes = comparison.is_other_bank * (votes * record_weights)[comparison.voters]
    agreements = compute_trimmed_mean(comparison.cosines, pair_votes, TRIMMED_SHARE)
    # Only the upper half gives the deviation, or f opposed updates would widen it and mask each other.
    typical, upper = (compute_weighted_quantile(agreements, votes, share) for share in (0.5, 1 - TRIMMED_SHARE))
    deviation = max(upper - typical, typical / 2)
    mean_margin = update_average(mean_margin, typical - deviation, round_share)
    consensus = np.maximum(divide_or_zero(typical - deviation, deviation), 0.0) * (mean_margin > 0)
    shortfalls = (1 - divide_or_zero(agreements, typical) / EXPECTED_AGREEMENT_SHARE) / 2
    return MAX_INITIAL_SCORE * consensus * np.clip(shortfalls, -1.0, 1.0), mean_margin


def score_alignment(
    comparison: Comparison, votes: Table, influences: Table, mean_spread: float, round_share: float
) -> tuple[Table, float]:
    """Positive if the trainer asks for more of the model's last movement than others do. Also return `mean_spread`.

    An honest loss levels off along the model's movement. An update with an influence above 1 moves the model further.
    """
    cosines = comparison.delta_cosines
    typical = float(compute_trimmed_mean(cosines, votes, TRIMMED_SHARE))
    spread = float(compute_trimmed_mean(np.abs(cosines - max(typical, 0.0)), votes, TRIMMED_SHARE))
    mean_spread = update_average(mean_spread, spread, round_share)
    excesses = cosines - TOLERATED_ALIGNMENT_FACTOR * max(typical, 0.0)
    tolerances = TOLERATED_ALIGNMENT * max(spread, mean_spread) * np.sqrt(influences)
    return (divide_or_zero(excesses, tolerances) - 1) / 2, mean_spread


def compute_relative_responses(responses: Table, stale_shares: Table, votes: Table) -> Table:
    """Return `responses` in typical magnitudes. An update without a known response must have no vote.

    `stale_shares` are the updates' ages over their trainers' intervals. A trainer states its own age, so an old update
    is allowed a lower response but is not exempt.
    """
    magnitude = compute_trimmed_mean(np.abs(responses), votes, TRIMMED_SHARE)
    relative = np.clip(divide_or_zero(responses, magnitude), -MAX_RESPONSE, MAX_RESPONSE)
    return np.asarray(relative + STALE_RESPONSE_ALLOWANCE * (stale_shares > MAX_STALE_SHARE))


def score_responses(
    responses: Table, is_known: NDArray[np.bool_], stale_shares: Table, votes: Table, alignment_scores: Table
) -> Table:
    """Positive if the response is negative. Where the typical one is weak, it must be clearly negative.

    An honest response may be 0, if the movement did not concern the trainer's records, so that lowers the penalty.

    Large sign flippers soon drive the model to where their response is 0. So a positive score gains the update's
    positive alignment score, in proportion to the typical response.
    """
    votes = votes * is_known
    relative = compute_relative_responses(responses, stale_shares, votes)
    typical = float(compute_trimmed_mean(relative, votes, TRIMMED_SHARE))
    score_at_zero = min((EXPECTED_RESPONSE_SHARE * typical - TOLERATED_RESPONSE) / (2 * MAX_RESPONSE), UNMEASURED_SCORE)
    scores = score_at_zero - relative / (2 * MAX_RESPONSE)
    scores += (scores > 0) * max(typical, 0.0) * np.maximum(alignment_scores, 0.0)
    return np.where(is_known, np.minimum(scores, MAX_SCORE), UNMEASURED_SCORE)


def update_average(average: float, value: float, round_share: float) -> float:
    return average + (value - average) * round_share / AVERAGED_ROUNDS
