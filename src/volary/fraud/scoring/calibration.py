"""Isotonic regression from scores to one bank's probabilities of fraud (journal/scoring.md)."""

from collections.abc import Iterable
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.fraud.model.network import Floats
from volary.protocol.errors import InputError

CALIBRATION_KEY = "calibration"
"""In the metadata of a model file."""
MIN_CLASS_COUNT = 10

_SCORE_DECIMAL_COUNT = 2
_RAMP_SHARE = 0.4
"""Of the smaller of two neighbouring blocks. Below a half, so that ramps do not overlap."""


class Calibration(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The probability is linear between the points (score, probability), and constant beyond them."""

    format_version: Literal[1] = 1
    scores: tuple[float, ...]
    probabilities: tuple[float, ...]

    def __post_init__(self) -> None:
        is_monotonic = (np.diff(self.scores) > 0).all() and (np.diff([0, *self.probabilities, 1]) >= 0).all()
        if not (is_monotonic and 0 < len(self.scores) == len(self.probabilities)):
            raise ValueError("expected increasing `scores` and as many non-decreasing `probabilities` from 0 to 1")

    def compute_probabilities(self, scores: Floats) -> NDArray[np.float64]:
        return np.asarray(np.interp(scores, self.scores, self.probabilities))


def _pool_adjacent_violators(blocks: Iterable[NDArray[np.float64]]) -> NDArray[np.float64]:
    """Merge neighbouring rows of (record count, fraud count) until their fraud rates increase."""
    pooled: list[NDArray[np.float64]] = []
    for block in blocks:
        while pooled and pooled[-1][1] * block[0] >= block[1] * pooled[-1][0]:
            block = block + pooled.pop()
        pooled.append(block)
    return np.array(pooled)


def fit_calibration(scores: Floats, labels: NDArray[np.bool_]) -> Calibration:
    """The records must have the bank's true fraud rate, and the model must not have been trained on them."""
    fraud_count = int(labels.sum())
    if min(fraud_count, len(labels) - fraud_count) < MIN_CLASS_COUNT:
        raise InputError(
            f"the holdout has {fraud_count} fraud and {len(labels) - fraud_count} legitimate records;"
            f" calibration needs {MIN_CLASS_COUNT} of each"
        )
    rounded_scores = scores.astype(np.float64).round(_SCORE_DECIMAL_COUNT)
    _, bins = np.unique(rounded_scores, return_inverse=True)
    blocks = _pool_adjacent_violators(np.column_stack([np.bincount(bins, values) for values in (None, labels)]))
    # Half a record of the absent class keeps the first and last probabilities away from 0 and 1.
    blocks[:, 1] = blocks[:, 1].clip(0.5, blocks[:, 0] - 0.5)
    record_counts, fraud_counts = _pool_adjacent_violators(blocks).T
    return _smooth_steps(np.sort(rounded_scores), record_counts.astype(np.int64), fraud_counts / record_counts)


def _smooth_steps(
    sorted_scores: NDArray[np.float64], record_counts: NDArray[np.int64], probabilities: NDArray[np.float64]
) -> Calibration:
    """Replace each step by a ramp over as many records on either side, which keeps the sum of the probabilities.

    A ramp between the blocks' mean scores would raise half of a large block towards a small one.
    """
    points = {float(sorted_scores[0]): float(probabilities[0])}
    for index, boundary in enumerate(record_counts.cumsum()[:-1].tolist()):
        count = int(record_counts[index : index + 2].min() * _RAMP_SHARE)
        lower, upper = probabilities[index : index + 2].tolist()
        points[float(sorted_scores[boundary - 1 - count])] = lower
        points[float(sorted_scores[boundary - 1 : boundary + 1].mean())] = (lower + upper) / 2
        points[float(sorted_scores[boundary + count])] = upper
    return Calibration(scores=tuple(points), probabilities=tuple(points.values()))
