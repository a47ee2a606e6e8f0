"""Divides the weight of a trainer that keeps moving the model against the others (journal/persistence.md).

Descent of a loss ends, so an honest trainer is opposed or followed only for a while. An ascent or a constant push does
not end, and its harm accumulates at any strength that the other tests tolerate.

Invariant: the weight falls geometrically while a trainer's mean opposition or alignment stays above its tolerance, and
takes RECOVERY_ROUNDS to grow by the factor e. Pauses can keep the mean below the tolerance
(journal/independent-search-anchoring.md).
"""

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.kernels import Table

TOLERATED_OPPOSITION = 0.45
"""Times the square root of the boost, since a boosted update moves the model further."""
TOLERATED_ALIGNMENT_RATIO = 0.7
FREE_EVIDENCE = (2.0, 14.0)
"""Of opposition and of alignment. A round adds at most 1. Learning a new pattern is aligned for several rounds."""
MAX_RELIEF = 2.0
"""The evidence falls by at most this per round."""
RECOVERY_ROUNDS = 72.0
MAX_DIVISOR = 10.0
"""An honest bank with unusual data can be opposed for ever, so this limit rejects nobody."""

ROW_TYPE = np.dtype(("<u2", 3))
"""In units of _UNIT: the evidence of opposition, the evidence of alignment, and the divisor minus 1."""
_UNIT = 2.0**-10


def record_persistence(
    rows: NDArray[np.uint16], oppositions: Table, alignment_ratios: Table, norms: Table, intervals: Table
) -> None:
    """Change `rows` in place. Scores count by `norms`, or negligible updates could erase the evidence for free."""
    excesses = np.column_stack([oppositions - TOLERATED_OPPOSITION, alignment_ratios - TOLERATED_ALIGNMENT_RATIO])
    evidence = np.maximum(rows[:, :2] * _UNIT + np.clip(excesses, -MAX_RELIEF, 1.0) * norms[:, None], 0.0)
    divisors = np.maximum(_read_divisors(rows) / (1 + intervals / RECOVERY_ROUNDS), 1.0)
    divisors *= 1 + np.maximum(evidence - FREE_EVIDENCE, 0.0).max(axis=1)
    values = np.column_stack([np.minimum(evidence, FREE_EVIDENCE), np.minimum(divisors, MAX_DIVISOR) - 1])
    rows[:] = np.rint(values / _UNIT)


def compute_persistence_factors(rows: NDArray[np.uint16]) -> Table:
    return 1 / _read_divisors(rows)


def _read_divisors(rows: NDArray[np.uint16]) -> Table:
    return np.asarray(1 + rows[:, 2] * _UNIT, np.float64)
