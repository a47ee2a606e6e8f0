"""Ranking metrics. Equal scores form one threshold, so row order never matters; a NaN score ranks lowest."""

import math
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray
from volary.protocol.errors import InputError

Weight: TypeAlias = float | NDArray[np.float64]
"""The number of records for which a legitimate record stands. An array has an entry for each record of either class."""


class Ranking:
    """The sorted scores of each class."""

    def __init__(self, fraud_scores: FloatArray, legitimate_scores: FloatArray) -> None:
        """Takes ownership of both arrays."""
        if not len(fraud_scores) or not len(legitimate_scores):
            raise InputError(
                f"metrics need both classes; the data has {len(fraud_scores)} fraud rows"
                f" and {len(legitimate_scores)} legitimate rows"
            )
        for scores in (fraud_scores, legitimate_scores):
            scores[np.isnan(scores)] = -np.inf
            scores.sort()
        self.fraud_scores = fraud_scores
        self.legitimate_scores = legitimate_scores

    def count_false_positives(self, thresholds: FloatArray) -> NDArray[np.intp]:
        """Return the number of legitimate scores at or above each threshold."""
        thresholds = np.where(np.isnan(thresholds), -np.inf, thresholds)
        return len(self.legitimate_scores) - np.searchsorted(self.legitimate_scores, thresholds)

    def compute_auprc(self, legitimate_weight: float = 1.0) -> float:
        """Return the mean precision at the fraud rows' scores. A legitimate row counts `legitimate_weight` times."""
        true_positives = len(self.fraud_scores) - np.searchsorted(self.fraud_scores, self.fraud_scores)
        false_positives = legitimate_weight * self.count_false_positives(self.fraud_scores)
        return float(np.mean(true_positives / (true_positives + false_positives)))

    def compute_balanced_accuracy(self) -> float:
        return float(np.mean(self.fraud_scores > 0) + np.mean(self.legitimate_scores <= 0)) / 2

    def find_threshold(self, false_positive_rate: float) -> float:
        """Return the lowest threshold that at most `false_positive_rate` of the legitimate scores exceed."""
        if not 0 <= false_positive_rate < 1:
            raise InputError(f"false_positive_rate is {false_positive_rate}, expected at least 0 and below 1")
        row_count = len(self.legitimate_scores)
        allowed_count = min(math.floor(false_positive_rate * row_count + 1e-9), row_count - 1)
        return float(self.legitimate_scores[-1 - allowed_count])


def rank_scores(scores: FloatArray, labels: NDArray[np.bool_]) -> Ranking:
    return Ranking(scores[labels], scores[~labels])


def estimate_auprc(
    fraud_scores: FloatArray, legitimate_scores: FloatArray, weights: NDArray[np.float64], fraud_share: float = 1.0
) -> tuple[float, float]:
    """Return the AUPRC, and the standard error that it has because the legitimate records are a sample.

    Each legitimate score stands for its weight in records, and the frauds are `fraud_share` of all. No score is NaN.
    The error is that of the delta method, plus the effect of one more sampled record above every fraud.
    """
    order, fraud_scores = np.argsort(legitimate_scores), np.sort(fraud_scores)
    legitimate_scores, weights = legitimate_scores[order], weights[order]
    true_positives = (len(fraud_scores) - np.searchsorted(fraud_scores, fraud_scores)) / fraud_share
    weights_above = np.append(weights[::-1].cumsum()[::-1], 0)
    positives = true_positives + weights_above[np.searchsorted(legitimate_scores, fraud_scores)]
    auprc = float(np.mean(true_positives / positives))
    gradients = np.append(0, (true_positives / positives**2).cumsum()) / len(fraud_scores)
    effects = gradients[np.searchsorted(fraud_scores, legitimate_scores, side="right")]
    unseen_effect = auprc - np.mean(true_positives / (positives + max(0, weights[-1] - 1)))
    return auprc, math.sqrt((weights * np.maximum(0, weights - 1) * effects**2).sum() + unseen_effect**2)


def compute_weighted_auprc(scores: FloatArray, labels: NDArray[np.bool_], legitimate_weight: Weight) -> float:
    ranking = rank_scores(scores, labels)
    if not isinstance(legitimate_weight, np.ndarray):
        return ranking.compute_auprc(legitimate_weight)
    legitimate_scores = np.where(np.isnan(scores), -np.inf, scores)[~labels]
    return estimate_auprc(ranking.fraud_scores, legitimate_scores, legitimate_weight[~labels])[0]


def compute_auprc(scores: FloatArray, labels: NDArray[np.bool_]) -> float:
    return rank_scores(scores, labels).compute_auprc()
