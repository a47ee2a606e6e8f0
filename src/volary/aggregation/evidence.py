"""Scores how far an update behaves unlike a step down a loss. journal/trust.md has the measured cosines."""

import numpy as np

from volary.aggregation.arithmetic import compute_trimmed_mean, compute_weighted_quantile
from volary.aggregation.kernels import Table
from volary.aggregation.similarity import Comparison

TRIMMED_SHARE = 0.25
"""Of the votes at each end, which omits those of f attackers when f / K is at most this."""
MIN_DEVIATION = 0.25
"""Over the banks in the buffer. Few banks give a poor estimate, and each has a large effect on the model."""
EXPECTED_AGREEMENT_SHARE = 0.5
TOLERATED_ALIGNMENT_FACTOR = 2.0
MIN_CONSENSUS = 2.0
"""The typical agreement, in deviations, from which opposition counts. One deviation higher it counts in full."""


def score_updates(comparison: Comparison, votes: Table, record_weights: Table, boosts: Table) -> Table:
    """Return the larger of each update's two scores, in typical deviations of the buffer."""
    return np.maximum(
        score_opposition(comparison, votes, record_weights),
        score_alignment(comparison, votes) / np.sqrt(np.maximum(record_weights, 1.0) * boosts),
    )


def score_opposition(comparison: Comparison, votes: Table, record_weights: Table) -> Table:
    """High if the other banks agree on a direction, and the update does not.

    At convergence honest updates sum to 0, and disagreement is no evidence. Only the sum under `record_weights` is
    0: without them, small banks would always agree against large ones.
    """
    pair_votes = comparison.is_other_bank * (votes * record_weights)[comparison.voters]
    agreements = compute_trimmed_mean(comparison.cosines, pair_votes, TRIMMED_SHARE)
    # Only the upper half gives the deviation, or f opposed updates would widen it and mask each other.
    typical, upper = (compute_weighted_quantile(agreements, votes, share) for share in (0.5, 1 - TRIMMED_SHARE))
    deviation = max(upper - typical, MIN_DEVIATION / comparison.bank_count)
    consensus = min(max(typical / deviation - MIN_CONSENSUS, 0.0), 1.0)
    return consensus * (EXPECTED_AGREEMENT_SHARE * typical - agreements) / deviation


def score_alignment(comparison: Comparison, votes: Table) -> Table:
    """High if the model has just moved along the update, and the trainer asks for more than the others do.

    An honest loss levels off along the model's movement, while a negated one steepens.
    """
    cosines = comparison.delta_cosines
    typical = float(compute_trimmed_mean(cosines, votes, TRIMMED_SHARE))
    spread = float(compute_trimmed_mean(np.abs(cosines - typical), votes, TRIMMED_SHARE))
    deviation = max(spread, MIN_DEVIATION / comparison.bank_count)
    return (cosines - TOLERATED_ALIGNMENT_FACTOR * max(typical, 0.0)) / deviation
