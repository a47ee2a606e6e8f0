"""Which categorical columns identify a fraud episode, and so must not train in or near the holdout's window.

See journal/holdout-split.md.
"""

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.holdout import MISSING_TIME, Times

MAX_ATTRIBUTE_VALUE_COUNT = 32
"""A column with more values counts as an identifier, such as a merchant's or a terminal's."""

_PERIOD_COUNT = 16
_NEWEST_PERIOD_COUNT = 4
_MIN_RATE_RATIO = 3
_MIN_DEVIATIONS = 3.5
_MIN_ENDED_SHARE = 0.05


def find_identifier_columns(
    legitimate: Dataset, legitimate_times: Times, frauds: Dataset, fraud_times: Times
) -> NDArray[np.intp]:
    """Return the columns with many values, or whose values have had fraud episodes that ended. Pass uniform samples."""
    ends = np.quantile(legitimate_times, np.arange(1, _PERIOD_COUNT) / _PERIOD_COUNT)
    times, is_fraud = np.append(legitimate_times, fraud_times), np.append(legitimate.labels, frauds.labels)
    cells = (is_fraud * _PERIOD_COUNT + ends.searchsorted(times))[has_time := times != MISSING_TIME]

    def is_identifier(index: int) -> bool:
        if len(np.unique(legitimate.categorical[:, index])) > MAX_ATTRIBUTE_VALUE_COUNT:
            return True
        column = np.append(legitimate.categorical[:, index], frauds.categorical[:, index])
        values, value_indices = np.unique(column, return_inverse=True)
        counts = np.bincount(cells * len(values) + value_indices[has_time], minlength=2 * _PERIOD_COUNT * len(values))
        return _measure_ended_share(counts.reshape(2, _PERIOD_COUNT, -1)) > _MIN_ENDED_SHARE

    return np.flatnonzero(list(map(is_identifier, range(legitimate.categorical.shape[1]))))


def _measure_ended_share(counts: NDArray[np.intp]) -> float:
    """Return the share of the older frauds whose value then had a far higher fraud rate than it has now.

    `counts` is by class, period and value. A fall of the rate of all values is no episode.
    """
    legitimate, frauds = counts[:, :-_NEWEST_PERIOD_COUNT]
    newest_legitimate, newest_frauds = counts[:, -_NEWEST_PERIOD_COUNT:].sum(axis=1)
    rates = frauds.sum(axis=1, keepdims=True) / (legitimate.sum(axis=1, keepdims=True) + 1)
    overall_ratios = np.maximum(1, rates * (newest_legitimate.sum() + 1) / (newest_frauds.sum() + 1))
    # At the limiting ratio, each of a value's frauds in the two periods is in the older one with these odds.
    odds = _MIN_RATE_RATIO * overall_ratios * (legitimate + 1) / (newest_legitimate + 1)
    has_ended = frauds - odds * newest_frauds > _MIN_DEVIATIONS * np.sqrt(odds * (frauds + newest_frauds))
    return float(frauds[has_ended].sum() / max(1, frauds.sum()))
